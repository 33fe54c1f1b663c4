//! Which version a node takes a program for, if that has no signed hash.

use std::fs;
use std::io::Read;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use corvid_daemon::{Settings, Setup, vouches};
use corvid_deploy::{Request, init, node_dir};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

/// One node, whose kind runs `sh` on a script.
struct Node(TempDir);

impl Node {
    fn at_version_1() -> Self {
        let node = Self(TempDir::new().unwrap());
        node.write("sh", "1");
        node.write("script", "1");
        node.sign(1);
        assert!(node.runs_after_a_start());
        node
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Every file has the same time, so that nothing can follow from it.
    fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
        fs::set_permissions(self.path(name), fs::Permissions::from_mode(0o755)).unwrap();
        fs::File::open(self.path(name)).unwrap().set_modified(UNIX_EPOCH).unwrap();
    }

    fn sign(&self, version: u32) {
        self.sign_command(version, &[self.path("sh"), self.path("script")], &[]);
    }

    fn sign_command(&self, version: u32, command: &[PathBuf], installed: &[&str]) {
        self.sign_kind(&format!("k={{version='{version}',command={command:?}}}"), installed);
    }

    fn sign_kind(&self, kind: &str, installed: &[&str]) {
        let text = format!(
            "name='f'\nmax_drift_ppm=200\nnode=[{{name='a',role='rover',storage='1 GB',slots=1}}]
            kind.{kind}"
        );
        self.write("fleet.toml", &text);
        let installed = installed.iter().map(|kind| kind.to_string()).collect();
        // The command may change at will, so that nothing but the vouches holds a program back.
        let request = Request { installed, same_output: vec!["k".into()], ..Request::default() };
        init(&self.path("fleet.toml"), &self.path("out"), &request).unwrap();
    }

    fn settings(&self) -> Settings {
        Settings::load(&node_dir(&self.path("out"), "a")).unwrap()
    }

    fn held(&self) -> PathBuf {
        self.settings().fleet.with_added_extension("held")
    }

    fn vouches(&self) -> PathBuf {
        self.settings().keys.join("programs.toml")
    }

    fn runs_after_a_start(&self) -> bool {
        self.runs_after_a_start_on(self.settings())
    }

    fn runs_after_a_start_on(&self, settings: Settings) -> bool {
        let latest = settings.fleet.with_added_extension("latest");
        let setup = Setup::read(settings).unwrap();
        fs::write(self.held(), setup.charter.local_text()).unwrap();
        fs::write(latest, setup.charter.clauses.at.unwrap().to_string()).unwrap();
        setup.fleet.kinds.get("k").is_some_and(|kind| !kind.absent)
    }

    fn vouch(&self, version: u32) {
        vouches::vouch(&self.settings(), "k", &version.to_string()).unwrap();
    }
}

#[test]
fn no_order_of_events_runs_a_program_as_another_version_or_holds_back_one_that_was_vouched_for() {
    let mut outcomes = [0; 2];
    for (seed, file) in (0..12).flat_map(|seed| [(seed, "script"), (seed, "sh")]) {
        let (node, mut rng) = (Node::at_version_1(), StdRng::seed_from_u64(seed));
        let (mut signed, mut installed, mut vouched) = (1, Some(1), Some(1));
        for step in 0..30 {
            match rng.random_range(0..10) {
                0..3 => {
                    signed = rng.random_range(1..=3);
                    let more = ["-x".into(), node.path("table"), node.path(""), "/dev/fd/2".into()];
                    node.write("table", "");
                    let mut command = vec![node.path("sh"), node.path("script")];
                    command.extend(more.into_iter().filter(|_| rng.random()));
                    node.sign_command(signed, &command, &[]);
                }
                3..6 => {
                    let version = rng.random_range(1..=3);
                    node.write(file, &version.to_string());
                    installed = Some(version);
                }
                6..8 if installed.is_some() => {
                    vouched = installed;
                    node.vouch(installed.unwrap());
                }
                8 => {
                    _ = fs::remove_file(node.path(file));
                    installed = None;
                }
                _ => fs::write(node.held(), "rotted").unwrap(),
            }
            if rng.random() {
                let is_right = installed == Some(signed) && vouched == installed;
                assert_eq!(node.runs_after_a_start(), is_right, "{file} {seed}, step {step}");
                outcomes[usize::from(is_right)] += 1;
            }
        }
    }
    assert!(outcomes.iter().all(|&count| count > 20), "{outcomes:?}");
}

#[test]
fn an_old_program_stays_old_while_another_file_or_its_kind_is_away() {
    let node = Node::at_version_1();
    let command = ["sh", "script", "table"].map(|name| node.path(name));
    node.write("table", "");
    node.sign_command(1, &command, &[]);
    assert!(node.runs_after_a_start());
    fs::remove_file(&command[2]).unwrap();
    assert!(!node.runs_after_a_start());
    node.sign_command(2, &command, &[]);
    assert!(!node.runs_after_a_start() && !node.runs_after_a_start());
    for version in [1, 2] {
        node.sign_kind("other={synthetic=true}", &[]);
        node.runs_after_a_start();
        node.sign(version);
        assert_eq!(node.runs_after_a_start(), version == 1);
    }
}

#[test]
fn a_vouch_holds_by_whichever_path_the_nodes_folder_is_reached() {
    let node = Node::at_version_1();
    let (home, link) = (node_dir(&node.path("out"), "a"), node.path("link"));
    symlink(&home, &link).unwrap();
    node.write("out/nodes/a/table", "");
    node.sign_command(1, &["./job".into(), link.join("table")], &[]);
    node.write("out/nodes/a/job", "1");
    node.vouch(1);
    let mut new_path = home.clone();
    for (name, text, runs) in
        [("job", "1", true), ("job", "2", false), ("job", "1", true), ("table", "2", false)]
    {
        node.write(&format!("out/nodes/a/{name}"), text);
        new_path.push("../a");
        for folder in [&home, &link, &new_path] {
            let settings = Settings::load(folder).unwrap();
            assert_eq!(node.runs_after_a_start_on(settings), runs, "{name} {text} in {folder:?}");
        }
    }
}

#[test]
fn no_part_of_a_first_copy_runs_however_long_it_pauses() {
    for (file, is_begun) in [("sh", false), ("script", false), ("sh", true), ("script", true)] {
        let node = Node(TempDir::new().unwrap());
        node.write("sh", "half");
        node.write("script", "half");
        let copy = fs::File::options().append(true).open(node.path(file)).unwrap();
        if !is_begun {
            fs::remove_file(node.path(file)).unwrap();
        }
        node.sign(1);
        node.runs_after_a_start();
        node.write(file, "half");
        assert!(!node.runs_after_a_start(), "{file} {is_begun}");
        if is_begun {
            vouches::vouch(&node.settings(), "k", "1").unwrap_err();
        }
        // A copy that is cut off looks like one that has ended.
        drop(copy);
        assert!(!node.runs_after_a_start(), "{file} {is_begun}");
        node.write(file, "whole");
        node.vouch(1);
        assert!(node.runs_after_a_start());
    }
}

#[test]
fn a_program_on_the_path_is_vouched_for_by_one_version_at_a_time() {
    let node = Node::at_version_1();
    let sign = |version| node.sign_command(version, &["sort".into()], &[]);
    sign(2);
    assert!(!node.runs_after_a_start());
    node.vouch(2);
    assert!(node.runs_after_a_start());
    sign(1);
    assert!(!node.runs_after_a_start());
}

#[test]
fn the_authority_vouches_for_what_is_there_once_and_never_against_the_node() {
    let node = Node::at_version_1();
    let command = [node.path("sh"), node.path("script")];
    node.write("script", "2");
    node.sign_command(2, &command, &["k"]);
    // A node that misses that file hears of it in the next.
    node.sign_command(2, &[&command[..], &["-x".into()]].concat(), &[]);
    assert!(node.runs_after_a_start());
    node.write("script", "4");
    assert!(!node.runs_after_a_start());
    node.vouch(4);
    node.sign_command(3, &command, &["k"]);
    assert!(!node.runs_after_a_start());
    node.sign(4);
    assert!(node.runs_after_a_start());
    node.sign(3);
    assert!(!node.runs_after_a_start());
}

#[test]
fn vouches_that_are_lost_hold_work_back_until_they_are_given_again() {
    let damages = [None, Some("rotted"), Some("")];
    for (damage, installed) in damages.map(|it| [(it, &[][..]), (it, &["k"])]).concat() {
        let node = Node::at_version_1();
        node.sign_command(2, &[node.path("sh"), node.path("script")], installed);
        // The authority spoke of what was there then, and not of what has come since.
        assert_eq!(node.runs_after_a_start(), !installed.is_empty());
        match damage {
            Some(text) => fs::write(node.vouches(), text).unwrap(),
            None => fs::remove_file(node.vouches()).unwrap(),
        }
        assert!(!node.runs_after_a_start() && !node.runs_after_a_start());
        if installed.is_empty() {
            node.vouch(2);
        } else {
            node.sign_command(2, &[node.path("sh"), node.path("script")], installed);
        }
        assert!(node.runs_after_a_start());
    }
}

/// What 0.4.0 noted of the program.
fn note(version: u32, old: &str) -> String {
    format!(
        "#noted [programs.k]\n#noted version = '{version}'\n#noted command = 'c'\n\
         #noted old = [{old}]\n#noted times = {{ '/sh' = 3, '/script' = 4 }}\n#noted started = {{}}\n"
    )
}

#[test]
fn an_upgrade_that_had_backed_out_vouches_for_what_the_node_has_run_since() {
    for (old, runs) in [("5", true), ("5, 7", false)] {
        let node = Node::at_version_1();
        node.sign(2);
        let fleet = fs::read_to_string(node.settings().fleet).unwrap();
        fs::write(node.held(), fleet + &note(2, old)).unwrap();
        assert_eq!(node.runs_after_a_start(), runs);
        node.vouch(2);
        assert!(node.runs_after_a_start(), "the same notes count only once");
    }
}

#[test]
fn an_upgrade_vouches_for_just_the_programs_that_the_node_ran() {
    for (note, runs) in [(note(1, "5"), true), (note(1, "5, 7"), false), (note(0, ""), false)] {
        let node = Node::at_version_1();
        fs::remove_file(node.vouches()).unwrap();
        fs::write(node.held(), fs::read_to_string(node.held()).unwrap() + &note).unwrap();
        assert_eq!([node.runs_after_a_start(), node.runs_after_a_start()], [runs; 2], "{note}");
        node.sign(0);
        assert!(!node.runs_after_a_start(), "nothing tells that version 0 is still there");
    }
    // 0.3.0 kept a line in the fleet file itself, and the time of the last one that it ran on.
    for (line, latest, runs) in
        [("", 9000, true), ("#outdated k = 7\n", 9000, false), ("", 2020, false)]
    {
        let node = Node::at_version_1();
        for path in &[node.vouches(), node.held()] {
            fs::remove_file(path).unwrap();
        }
        let fleet = node.settings().fleet;
        fs::write(&fleet, fs::read_to_string(&fleet).unwrap() + line).unwrap();
        fs::write(fleet.with_added_extension("latest"), format!("{latest}-01-01T00:00:00Z"))
            .unwrap();
        assert_eq!([node.runs_after_a_start(), node.runs_after_a_start()], [runs; 2], "{line}");
        node.vouch(1);
        assert!(node.runs_after_a_start());
    }
}

#[test]
fn a_version_keeps_its_command_and_environment() {
    for keys in [
        "bundle=['./app'],command=['sh','{bundle}/app/main','-a']",
        "command=['./app/main','-a']",
        "command=['../elsewhere','-a']",
        "command=['sort','-a']",
    ] {
        let node = Node(TempDir::new().unwrap());
        let kind = format!("k={{version='1',{keys},environment={{GAIN='low'}}}}");
        for desk in ["app", "moved/app"] {
            fs::create_dir_all(node.path(desk)).unwrap();
            node.write(&format!("{desk}/main"), "1");
        }
        node.sign_kind(&kind, &[]);
        let signed = fs::read_to_string(node.path("fleet.toml")).unwrap();
        let sign = |text: &str| {
            node.write("moved/fleet.toml", text);
            init(&node.path("moved/fleet.toml"), &node.path("out"), &Request::default())
        };
        for between in ["version='1',suspendable=true", "version='2'"] {
            sign(&signed.replace("version='1'", between)).unwrap();
            for (from, to) in [("'-a'", "'-b'"), ("low", "high")] {
                let refusal = sign(&signed.replace(from, to)).expect_err(keys);
                assert!(refusal.to_string().contains("raise the version"), "{refusal}");
            }
        }
        sign(&signed).unwrap();
        node.sign_kind(&kind.replace("low", "high"), &[]);
        sign(&signed.replace("low", "high")).expect("it was said to give the same output");
    }
}

#[test]
fn a_folder_with_no_record_of_commands_goes_by_its_last_signed_file() {
    let node = Node::at_version_1();
    let record = fs::read_to_string(node.path("out/deployment.toml")).unwrap();
    let mut record: toml::Table = record.parse().unwrap();
    record.remove("commands");
    node.write("out/deployment.toml", &record.to_string());
    let signed = fs::read_to_string(node.path("fleet.toml")).unwrap();
    node.write("fleet.toml", &signed.replace("script", "other"));
    init(&node.path("fleet.toml"), &node.path("out"), &Request::default()).unwrap_err();
}

/// The script is written once for the authority's machine, if that has it, and once for the node's.
#[test]
fn a_cut_copy_does_not_run_though_it_is_there_before_its_kind() {
    for sample in [None, Some("half and half")] {
        for (copy, is_added) in [("half", false), ("half", true), ("half and half", true)] {
            let node = Node(TempDir::new().unwrap());
            node.write("sh", "1");
            if is_added {
                node.sign_kind("other={synthetic=true}", &[]);
                node.runs_after_a_start();
            }
            sample.inspect(|text| node.write("script", text));
            node.sign(1);
            node.write("script", copy);
            let starts = [node.runs_after_a_start(), node.runs_after_a_start()];
            assert_eq!(starts, [sample == Some(copy); 2], "{copy} for {sample:?}");
            node.write("script", "another build");
            assert!(!node.runs_after_a_start());
            node.vouch(1);
            assert!(node.runs_after_a_start());
        }
    }
}

#[test]
#[should_panic(expected = "a cut copy runs")]
fn known_issue_nor_if_the_authority_has_the_same_cut_copy() {
    let node = Node(TempDir::new().unwrap());
    node.write("sh", "1");
    node.write("script", "half");
    node.sign(1);
    assert!(!node.runs_after_a_start(), "a cut copy runs");
}

#[test]
fn nor_if_its_path_only_begins_like_those_of_the_systems_programs() {
    let node = Node(TempDir::new().unwrap());
    let path = format!("/usr/bin/../..{}", node.path("script").display());
    node.write("script", "half and half");
    node.sign_command(1, &[path.into()], &[]);
    node.write("script", "half");
    assert!(!node.runs_after_a_start(), "a cut copy runs");
}

impl Node {
    /// Signs a kind whose program is `tool` on `PATH`, while the authority has these bytes there.
    fn sign_tool(sample: Option<&[u8]>, installed: &[&str]) -> Self {
        let node = Self(TempDir::new().unwrap());
        fs::create_dir(node.path("bin")).unwrap();
        sample.inspect(|bytes| node.install_tool(bytes));
        let keys = format!("command=['tool'],environment={{PATH={:?}}}", node.path("bin"));
        node.sign_kind(&format!("k={{version='1',{keys}}}"), installed);
        node
    }

    fn install_tool(&self, bytes: &[u8]) {
        self.write("bin/tool", "");
        fs::write(self.path("bin/tool"), bytes).unwrap();
    }

    fn runs_tool(&self, bytes: &[u8]) -> bool {
        self.install_tool(bytes);
        self.runs_after_a_start()
    }
}

#[test]
fn nor_does_a_script_on_the_path_whenever_it_is_cut() {
    let (half, whole) = (&b"half"[..], &b"half and half"[..]);
    for sample in [None, Some(whole)] {
        for is_late in [false, true] {
            let node = Node::sign_tool(sample, &[]);
            _ = fs::remove_file(node.path("bin/tool"));
            assert!(!(is_late && node.runs_after_a_start()));
            assert!(!node.runs_tool(half) && !node.runs_tool(half), "a cut copy runs");
            assert_eq!(node.runs_tool(whole), sample.is_some());
            let copy = fs::File::options().append(true).open(node.path("bin/tool")).unwrap();
            vouches::vouch(&node.settings(), "k", "1").unwrap_err();
            drop(copy);
            node.vouch(1);
            assert!(node.runs_after_a_start());
            assert!(!node.runs_tool(half), "a second copy is cut");
            assert!(node.runs_tool(whole));
        }
    }
}

/// It runs itself again, with a `/usr/bin` that nothing else sees.
#[test]
fn nor_does_one_among_the_systems_programs() {
    const TOOL: &str = "/usr/bin/tool";
    if std::env::var_os("HAS_OWN_USR_BIN").is_none() {
        let script = "mount -t tmpfs none /usr/bin && HAS_OWN_USR_BIN=1 exec $0 --exact $1";
        let mut again = std::process::Command::new("unshare");
        again.args(["-rm", "sh", "-c", script]).arg(std::env::current_exe().unwrap());
        let ran = again.arg("nor_does_one_among_the_systems_programs").output().unwrap();
        return assert!(String::from_utf8_lossy(&ran.stdout).contains(" 1 passed"), "{ran:?}");
    }
    for (copy, runs) in [("half", false), ("half and half", true)] {
        let node = Node(TempDir::new().unwrap());
        node.write(TOOL, "half and half");
        node.sign_command(1, &[TOOL.into()], &[]);
        node.write(TOOL, copy);
        assert_eq!(node.runs_after_a_start(), runs, "{copy}");
    }
}

#[test]
#[should_panic(expected = "a cut copy runs")]
fn known_issue_nor_if_it_is_a_step_that_a_script_finds_on_the_path() {
    let node = Node::sign_tool(Some(b"half and half"), &[]);
    let keys =
        format!("command=['/bin/sh','-c','tool'],environment={{PATH={:?}}}", node.path("bin"));
    node.sign_kind(&format!("k={{version='1',{keys}}}"), &[]);
    assert!(!node.runs_tool(b"half"), "a cut copy runs");
}

#[test]
fn a_binary_on_the_path_runs_on_nobodys_word_exactly_if_it_is_whole() {
    let node = Node::sign_tool(None, &[]);
    for build in ["/bin/sh", "/bin/cat"] {
        let whole = fs::read(build).unwrap();
        assert!(node.runs_tool(&whole), "{build}");
        for cut in [0, 3, 64, 4096, whole.len() / 2, whole.len() - 64, whole.len() - 1] {
            assert!(!node.runs_tool(&whole[..cut]), "{build} runs when cut at {cut}");
        }
        let mut unfilled = whole.clone();
        unfilled[whole.len() / 2..].fill(0);
        assert!(!node.runs_tool(&unfilled));
        assert!(!node.runs_tool(&[&whole[..], b"half an archive"].concat()));
    }
}

/// It is laid out as by patchelf 0.17: the table of sections, then a new segment, then one zero.
#[test]
fn so_does_one_that_was_patched() {
    let (node, mut whole) = (Node::sign_tool(None, &[]), fs::read("/bin/cat").unwrap());
    let word = |at: usize| usize::from_le_bytes(whole[at..at + 8].try_into().unwrap());
    let (segments, sections, end) = (word(0x20), word(0x28), whole.len());
    let mut set = |at: usize, value: usize| whole[at..at + 8].copy_from_slice(&value.to_le_bytes());
    set(segments + 8, end);
    set(segments + 32, 2000);
    // In Go's programs it also leaves nonsense in the first entry, which is reserved.
    set(sections + 24, 2 * end);
    whole.extend([7; 2000].into_iter().chain([0]));
    assert!(node.runs_tool(&whole));
    assert!(!node.runs_tool(&whole[..end]) && !node.runs_tool(&whole[..end + 1999]));
    assert!(!node.runs_tool(&[&whole[..end], &[0; 2001]].concat()));
    assert!(!node.runs_tool(&[&whole[..], &[0]].concat()));
}

#[test]
fn a_script_on_the_path_runs_on_the_authoritys_word_and_after_an_upgrade() {
    let node = Node::sign_tool(None, &["k"]);
    assert!(node.runs_tool(b"one") && !node.runs_tool(b"two"));
    // Release 0.6.0 kept no such list.
    fs::remove_file(node.vouches().with_extension("whole")).unwrap();
    assert!(node.runs_after_a_start() && !node.runs_tool(b"three") && node.runs_tool(b"two"));
}

#[test]
fn nor_does_one_that_a_command_comes_to_name_inside_a_script() {
    let node = Node::at_version_1();
    let (script, folder) = (format!("cat {} | sort", node.path("table").display()), node.path(""));
    node.write("table", "half and half");
    let command = [node.path("sh"), "-c".into(), script.into()];
    node.sign_kind(&format!("k={{version='1',command={command:?},readable=[{folder:?}]}}"), &[]);
    node.write("table", "half");
    assert!(!node.runs_after_a_start());
}

#[test]
fn another_build_runs_at_once_on_the_word_of_the_authority_or_the_installer() {
    for installed in [&["k"][..], &[]] {
        let node = Node(TempDir::new().unwrap());
        node.sign_command(1, &[node.path("sh")], installed);
        node.write("sh", "1");
        if installed.is_empty() {
            node.vouch(1);
        }
        assert!(node.runs_after_a_start());
    }
}

#[test]
fn a_path_in_an_option_is_vouched_for_too() {
    let node = Node::at_version_1();
    node.write("table", "1");
    let option = format!("--table={}", node.path("table").display());
    node.sign_command(2, &[node.path("sh"), option.into()], &["k"]);
    assert!(node.runs_after_a_start());
    node.write("table", "2");
    assert!(!node.runs_after_a_start());
}

impl Node {
    /// Signs a bundle that this program runs, and gives the setup of a start on it.
    fn start_on_bundle(
        &self,
        version: u32,
        program: &std::path::Path,
        installed: &[&str],
    ) -> Setup {
        fs::create_dir_all(self.path("app")).unwrap();
        self.write("app/main", &version.to_string());
        let keys = format!("bundle=['./app'],command=[{program:?},'{{bundle}}/app/main']");
        self.sign_kind(&format!("k={{version='{version}',{keys}}}"), installed);
        Setup::read(self.settings()).unwrap()
    }
}

#[test]
fn a_bundle_needs_no_vouch_for_the_systems_own_interpreter() {
    let node = Node::at_version_1();
    for (program, needs_vouch) in [("/bin/sh".into(), false), (node.path("sh"), true)] {
        let charter = node.start_on_bundle(2, &program, &[]).charter;
        let signed = vouches::Signed::of(&charter, "k");
        assert_eq!(signed.needs_vouch(&charter.fleet.kinds["k"]), needs_vouch);
    }
}

#[test]
fn a_vouch_for_a_bundles_earlier_version_gives_way_to_the_authoritys_next() {
    let node = Node::at_version_1();
    for version in [1, 2] {
        node.start_on_bundle(version, &node.path("sh"), &["k"]);
    }
    node.vouch(1);
    let Setup { settings, charter, .. } = node.start_on_bundle(3, &node.path("sh"), &["k"]);
    let vouches = vouches::Vouches::renew(&settings, &charter).unwrap();
    assert_eq!(vouches.of("k").unwrap().version.as_deref(), Some("3"));
}

#[test]
fn a_path_inside_a_word_is_vouched_for_too() {
    let readable = ",readable=['@']";
    for (word, keys) in
        [("@/script:@/table", ""), ("-I@/table", readable), ("cat <@/table; :", readable)]
    {
        let node = Node::at_version_1();
        node.write("table", "1");
        let kind = format!("k={{version='2',command=['@/sh','{word}']{keys}}}");
        node.sign_kind(&kind.replace('@', node.0.path().to_str().unwrap()), &["k"]);
        assert!(node.runs_after_a_start());
        node.write("table", "2");
        assert!(!node.runs_after_a_start(), "{word}");
    }
}

#[test]
fn a_file_that_the_environment_names_keeps_its_bytes_for_as_long_as_the_version() {
    for program in ["@/sh", "./script", "cat"] {
        let node = Node(TempDir::new().unwrap());
        fs::create_dir(node.path("tables")).unwrap();
        for name in ["sh", "script", "tables/gain"] {
            node.write(name, "1");
        }
        let sign = |version: u32| {
            let keys = "readable=['@/tables'],environment={GAIN='@/tables/gain',ALL='@/tables'}";
            let kind = format!("k={{version='{version}',command=['{program}'],{keys}}}");
            let installed = Vec::from_iter((program != "./script").then_some("k"));
            node.sign_kind(&kind.replace('@', node.0.path().to_str().unwrap()), &installed);
        };
        sign(1);
        assert!(node.runs_after_a_start(), "{program}");
        node.write("tables/gain", "2");
        assert!(!node.runs_after_a_start(), "{program}");
        sign(2);
        assert!(node.runs_after_a_start(), "{program}");
        node.write("tables/gain", "3");
        assert!(!node.runs_after_a_start(), "{program}");
        node.vouch(2);
        assert!(node.runs_after_a_start(), "{program}");
    }
}

#[test]
#[should_panic(expected = "it has changed under its version")]
fn known_issue_so_does_a_file_whose_path_a_script_puts_together() {
    let node = Node::at_version_1();
    node.write("table", "1");
    let kind = "k={version='2',command=['@/sh','cd @; cat table'],readable=['@']}";
    node.sign_kind(&kind.replace('@', node.0.path().to_str().unwrap()), &["k"]);
    assert!(node.runs_after_a_start());
    node.write("table", "2");
    assert!(!node.runs_after_a_start(), "it has changed under its version");
}

/// A lease stands in for a mount that hangs just after it has answered: only an opening waits.
#[test]
#[should_panic(expected = "the start waits for the program")]
fn known_issue_a_node_starts_though_its_program_stalls_after_the_first_look() {
    const HOLDS: &str = "import fcntl, os, signal, sys
signal.signal(signal.SIGIO, signal.SIG_IGN)
fcntl.fcntl(os.open(sys.argv[1], os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_WRLCK)
print(flush=True); sys.stdin.read()";
    let (node, mut holder) = (Node::at_version_1(), Command::new("python3"));
    holder.args(["-c", HOLDS]).arg(node.path("script"));
    let mut holder = holder.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    holder.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let (done, started) = mpsc::channel();
    let is_prompt = thread::scope(|scope| {
        scope.spawn(|| done.send(node.runs_after_a_start()));
        let is_prompt = started.recv_timeout(Duration::from_secs(10)).is_ok();
        holder.wait().map(|_| is_prompt).unwrap()
    });
    assert!(is_prompt, "the start waits for the program");
}

#[test]
fn a_vouch_ahead_that_no_hash_backs_ends_when_the_authority_contradicts_it() {
    let node = Node::at_version_1();
    let sign = |version, installed: &[&str]| {
        node.sign_command(version, &["sort".into()], installed);
        node.runs_after_a_start()
    };
    assert!(sign(1, &[]));
    node.vouch(2);
    assert!(!sign(1, &["k"]) && !sign(2, &[]));
    node.vouch(3);
    assert!(sign(3, &["k"]));
}

#[test]
fn a_bundle_needs_no_vouch_whatever_signs_the_nodes_path_has() {
    for name in ["a,b", "a (b)", "a&b", "a:b", "a=b", "a'b"] {
        let node = Node(TempDir::with_prefix(name).unwrap());
        let charter = node.start_on_bundle(1, &PathBuf::from("sh"), &[]).charter;
        assert!(
            !vouches::Signed::of(&charter, "k").needs_vouch(&charter.fleet.kinds["k"]),
            "{name}"
        );
    }
}

#[test]
fn vouches_that_cannot_be_stored_hold_back_only_the_kinds_that_changed() {
    let node = Node::at_version_1();
    fs::create_dir(node.vouches().with_added_extension("draft")).unwrap();
    let command = [node.path("sh"), node.path("script")];
    node.sign_kind(
        &format!("k={{version='1',command={command:?}}}\nkind.new={{command={command:?}}}"),
        &[],
    );
    assert!(node.runs_after_a_start());
    node.sign(2);
    assert!(!node.runs_after_a_start());
}

#[test]
fn a_vouch_that_could_not_be_stored_still_ends_the_one_before() {
    let node = Node::at_version_1();
    let sign = |version, installed: &[&str]| {
        node.sign_command(version, &["sort".into()], installed);
        node.runs_after_a_start()
    };
    assert!(sign(1, &[]));
    let obstacle = node.vouches().with_added_extension("draft");
    fs::create_dir(&obstacle).unwrap();
    assert!(!sign(2, &["k"]));
    fs::remove_dir(&obstacle).unwrap();
    assert!(!sign(1, &[]), "version 2 runs as version 1");
    assert!(sign(2, &["k"]));
}

#[test]
fn no_bundle_gets_the_fleets_keys() {
    let node = Node::at_version_1();
    fs::create_dir(node.path("app")).unwrap();
    symlink("app", node.path("link")).unwrap();
    let signed = fs::read_to_string(node.path("fleet.toml")).unwrap();
    for (bundle, dir) in [("app", "app/basin"), ("app", "link/a/basin"), ("out/nodes/a", "out")] {
        let kind = format!("kind.b={{bundle=['./{bundle}'],command=['sh','{{bundle}}']}}");
        node.write("fleet.toml", &format!("{signed}\n{kind}"));
        let made = init(&node.path("fleet.toml"), &node.path(dir), &Request::default());
        assert!(made.is_err_and(|it| it.to_string().contains("would send the keys")), "{dir}");
    }
}

#[test]
fn a_node_makes_the_folders_that_its_first_bundle_is_copied_to() {
    // Or else they would belong to whoever copies it, who may be root.
    assert!(Node::at_version_1().settings().fleet.with_file_name("bundles/parts").is_dir());
}
