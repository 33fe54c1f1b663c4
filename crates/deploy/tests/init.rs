use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use corvid_daemon::{Settings, Setup};
use corvid_deploy::{Error, Request, Summary, init, node_dir};
use corvid_link::{Credentials, Revoked};
use tempfile::TempDir;

struct Desk(TempDir);

impl Desk {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn file(&self, name: &str, text: &str) -> PathBuf {
        let path = self.0.path().join(name);
        fs::write(&path, text).unwrap();
        path
    }

    fn dir(&self) -> PathBuf {
        self.0.path().join("out")
    }

    fn init(&self, names: &[&str], request: Request) -> Result<Summary, Error> {
        let block =
            |name| format!("[[node]]\nname='{name}'\nrole='rover'\nstorage='1 GB'\nslots=1\n");
        let nodes: String = names.iter().map(block).collect();
        let fleet = self.file("fleet.toml", &format!("name='f'\nmax_drift_ppm=200\n{nodes}"));
        init(&fleet, &self.dir(), &request)
    }

    fn settings(&self, node: &str) -> Settings {
        Settings::load(&node_dir(&self.dir(), node)).unwrap()
    }

    fn fingerprint(&self, node: &str) -> String {
        Credentials::load(&self.settings(node).keys).unwrap().fingerprint()
    }
}

#[test]
fn nodes_that_share_a_machine_get_their_own_ports_and_secrets() {
    let desk = Desk::new();
    let hosts =
        Some(desk.file("hosts", "\u{feff}r-{1..2} alpha # two here\r\n\r\nr-3 fd00::3\r\n"));
    desk.init(&["r-{1..3}"], Request { hosts, ..Request::default() }).unwrap();
    let (first, second) = (desk.settings("r-1"), desk.settings("r-2"));
    assert_eq!(first.peers["r-2"], "alpha:7423");
    assert_eq!(first.peers["r-3"], "[fd00::3]:7421");
    assert_eq!(second.listen.unwrap().to_string(), "[::]:7423");
    assert_eq!(second.api.listen.to_string(), "127.0.0.1:7422");
    let credential = |settings: &Settings| fs::read(&settings.api.credential).unwrap();
    assert_ne!(credential(&first), credential(&second));
    for secret in [first.api.credential, first.keys.join("node.key")] {
        assert_eq!(fs::metadata(secret).unwrap().permissions().mode() & 0o077, 0);
    }
    assert!(!first.keys.join("ca.key").exists());
}

#[test]
fn adding_a_node_keeps_the_others_keys_and_edits() {
    let desk = Desk::new();
    desk.init(&["a", "b"], Request::default()).unwrap();
    let before = (desk.fingerprint("a"), desk.settings("a").mission_epoch);
    let file = node_dir(&desk.dir(), "a").join("node.toml");
    fs::write(&file, format!("threads = 5\n{}", fs::read_to_string(&file).unwrap())).unwrap();

    assert_eq!(desk.init(&["a", "b", "c"], Request::default()).unwrap().keyed, ["c"]);
    assert_eq!((desk.fingerprint("a"), desk.settings("c").mission_epoch), before);
    let settings = desk.settings("a");
    assert_eq!((settings.threads, settings.peers.len()), (Some(5), 2));
    assert_eq!(corvid_formats::read_fleet(settings.fleet).unwrap().nodes.len(), 3);
}

#[test]
fn retiring_revokes_a_name_and_rekeying_a_certificate() {
    let (desk, names) = (Desk::new(), ["a", "b", "c"]);
    desk.init(&names, Request::default()).unwrap();
    let old = desk.fingerprint("c");
    let request =
        Request { retire: vec!["b".into()], rekey: vec!["c".into()], ..Request::default() };
    desk.init(&names, request).unwrap();
    assert_eq!(desk.init(&names, Request::default()).unwrap().retired, ["b"]);
    let settings = desk.settings("a");
    let revoked = Revoked::load(&settings.revoked.unwrap()).unwrap();
    assert!(revoked.contains("b") && revoked.contains(&old));
    assert!(!revoked.contains(&desk.fingerprint("c")));
    assert!(!settings.peers.contains_key("b"));
}

#[test]
fn bad_input_is_named_and_changes_nothing() {
    let desk = Desk::new();
    for (hosts, cause) in [
        ("a x\nb x\nc x", ":3: the fleet has no node \"c\""),
        ("a x\na y", ":2: a is listed twice"),
        ("a x:7000\nb x", ":1: \"x:7000\" is not a host name"),
        ("a x", "b has no machine"),
    ] {
        let request = Request { hosts: Some(desk.file("hosts", hosts)), ..Request::default() };
        let error = desk.init(&["a", "b"], request).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
        assert!(!desk.dir().exists());
    }
    desk.init(&["a", "b"], Request::default()).unwrap();
    let error = desk.init(&["a", "new", "b"], Request::default()).unwrap_err().to_string();
    assert!(error.contains("node number 2 must stay b"), "{error}");
    assert!(!node_dir(&desk.dir(), "new").exists());
}

#[test]
fn an_authority_that_is_all_that_was_kept_is_not_replaced() {
    let desk = Desk::new();
    desk.init(&["a"], Request::default()).unwrap();
    let key = || fs::read(desk.dir().join("authority/ca.key")).unwrap();
    let before = key();
    fs::remove_dir_all(desk.dir().join("nodes")).unwrap();
    fs::remove_file(desk.dir().join("deployment.toml")).unwrap();
    assert!(desk.init(&["a"], Request::default()).is_err());
    assert_eq!(key(), before);
}

#[test]
fn a_node_dials_one_that_was_added_after_its_settings_were_written() {
    let desk = Desk::new();
    desk.init(&["a", "b"], Request::default()).unwrap();
    let old = desk.settings("a");
    assert!(!desk.init(&["a", "b"], Request::default()).unwrap().amended);
    assert!(desk.init(&["a", "b", "c"], Request::default()).unwrap().amended);
    let setup = Setup::read(old).unwrap();
    assert!(setup.is_signed);
    let addresses: Vec<_> = setup.links.peers.iter().map(|(_, address)| address).collect();
    assert_eq!(addresses, ["127.0.0.1:7423", "127.0.0.1:7425"]);
}

#[test]
fn programs_beside_the_fleet_file_go_into_each_folder() {
    let desk = Desk::new();
    desk.file("near.sh", "#!/bin/sh");
    let kinds = ["./near.sh", "./none.sh", "../far.sh", "data/x", "sort"].iter().enumerate();
    let kinds: String = kinds.map(|(k, word)| format!("kind.k{k}.command=['{word}']\n")).collect();
    let node = "node=[{name='a',role='rover',storage='1 GB',slots=1}]";
    let fleet = desk.file("fleet.toml", &format!("name='f'\nmax_drift_ppm=1\n{node}\n{kinds}"));
    let warnings = init(&fleet, &desk.dir(), &Request::default()).unwrap().warnings;
    let kinds_warned =
        |words| Vec::from_iter(warnings.iter().filter(|it| it.contains(words)).map(|it| &it[5..7]));
    assert_eq!(kinds_warned("install it on each node"), ["k1", "k2"]);
    assert_eq!(kinds_warned("has its own use"), ["k3"]);
    assert_eq!((kinds_warned("corvid installed"), warnings.len()), (vec!["k1", "k2", "k3"], 6));
    let copy = fs::metadata(node_dir(&desk.dir(), "a").join("near.sh")).unwrap();
    assert_ne!(copy.permissions().mode() & 0o100, 0);
    let fleet = Setup::read(desk.settings("a")).unwrap().fleet;
    let absent: Vec<_> = fleet.kinds.values().map(|kind| kind.absent).collect();
    assert_eq!(absent, [false, true, true, true, false]);
}

#[test]
fn a_changed_program_needs_a_new_version_or_the_operator_s_word() {
    let desk = Desk::new();
    let init_with = |script, version, request| {
        desk.file("run.sh", script);
        let node = "node=[{name='a',role='rover',storage='1 GB',slots=1}]";
        let kind = format!("kind.k={{command=['./run.sh'],version='{version}'}}");
        let fleet = desk.file("fleet.toml", &format!("name='f'\nmax_drift_ppm=1\n{node}\n{kind}"));
        let outcome = init(&fleet, &desk.dir(), &request).map(drop).map_err(|e| e.to_string());
        (outcome, fs::read_to_string(node_dir(&desk.dir(), "a").join("run.sh")).unwrap())
    };
    assert_eq!(init_with("one", 1, Request::default()), (Ok(()), "one".into()));
    let (refusal, installed) = init_with("two", 1, Request::default());
    assert!(refusal.unwrap_err().contains("its version has not") && installed == "one");
    assert_eq!(init_with("two", 2, Request::default()), (Ok(()), "two".into()));
    let vouched = Request { same_output: vec!["k".into()], ..Request::default() };
    assert_eq!(init_with("three", 2, vouched), (Ok(()), "three".into()));
    assert!(init_with("three", 1, Request::default()).0.unwrap_err().contains("raise the"));
    assert_eq!(init_with("one", 1, Request::default()), (Ok(()), "one".into()));
}

#[test]
fn a_bar_in_one_node_s_folder_stays_there() {
    let desk = Desk::new();
    let file = |node| node_dir(&desk.dir(), node).join("revoked.txt");
    desk.init(&["a", "b", "c"], Request::default()).unwrap();
    fs::write(file("a"), "c\n").unwrap();
    assert!(desk.init(&["a", "b", "c"], Request::default()).unwrap().retired.is_empty());
    assert_eq!(["a", "b"].map(|node| fs::read_to_string(file(node)).unwrap()), ["c\n", ""]);
}

#[test]
fn any_later_run_completes_an_interrupted_rekey() {
    let rekey = || Request { rekey: vec!["a".into()], ..Request::default() };
    for (blocked, next) in
        [("node.key", Request::default()), ("node.pem", Request::default()), ("node.key", rekey())]
    {
        let desk = Desk::new();
        desk.init(&["a"], Request::default()).unwrap();
        let keys = desk.settings("a").keys;
        let pair = || ["node.pem", "node.key"].map(|name| fs::read(keys.join(name)).ok());
        let (old, leaked) = (pair(), desk.fingerprint("a"));
        let obstacle = keys.join(blocked).with_added_extension("draft");
        fs::create_dir(&obstacle).unwrap();
        desk.init(&["a"], rekey()).unwrap_err();
        assert!(pair() == old || !Credentials::exist_in(&keys), "the pair is mismatched");
        fs::remove_dir(obstacle).unwrap();
        assert_eq!(desk.init(&["a"], next).unwrap().keyed, ["a"]);
        assert!(pair().iter().zip(&old).all(|(new, old)| new.is_some() && new != old));
        let revoked = Revoked::load(&desk.dir().join("revoked.txt")).unwrap();
        assert!(revoked.contains(&leaked) && !revoked.contains(&desk.fingerprint("a")));
    }
}

#[test]
fn what_a_signed_file_revoked_stays_revoked_though_the_list_lacks_it() {
    let desk = Desk::new();
    desk.init(&["a", "b"], Request::default()).unwrap();
    let leaked = desk.fingerprint("a");
    let obstacle = desk.dir().join("revoked.txt.draft");
    fs::create_dir(&obstacle).unwrap();
    let request =
        Request { rekey: vec!["a".into()], retire: vec!["b".into()], ..Request::default() };
    desk.init(&["a", "b"], request).unwrap_err();
    fs::remove_dir(obstacle).unwrap();
    let summary = desk.init(&["a", "b"], Request::default()).unwrap();
    assert_eq!([summary.keyed, summary.retired], [["a"], ["b"]]);
    assert!(Setup::read(desk.settings("a")).unwrap().charter.clauses.revoked.contains(&leaked));
}

#[test]
fn a_revoked_key_that_a_rekey_did_not_reach_is_replaced() {
    let desk = Desk::new();
    desk.init(&["a", "b"], Request::default()).unwrap();
    fs::write(desk.dir().join("revoked.txt"), desk.fingerprint("a")).unwrap();
    assert_eq!(desk.init(&["a", "b"], Request::default()).unwrap().keyed, ["a"]);
}

#[test]
fn a_number_that_nodes_would_read_with_other_digits_is_not_signed() {
    let desk = Desk::new();
    let init_with = |key: &str| {
        let node = "node = [{ name = 'a', role = 'rover', storage = '1 GB', slots = 1 }]";
        let text = format!("name='f'\nmax_drift_ppm=1\n{node}\n[kind.k]\ncommand=['cat']\n{key}");
        init(&desk.file("fleet.toml", &text), &desk.dir(), &Request::default()).map(drop)
    };
    for key in ["version = 1.10", "environment = { LEVEL = 1.10 }"] {
        let error = init_with(key).unwrap_err().to_string();
        assert!(error.contains(":6:") && error.contains("\"1.10\""), "{error}");
    }
    for key in ["version = '1.10'", "version = 1.1", "version = 2"] {
        init_with(key).unwrap();
    }
}

#[test]
fn a_change_of_role_that_would_change_the_first_witnesses_is_refused() {
    let desk = Desk::new();
    let sign = |lander: usize| {
        let role = |k| if k == lander { "lander" } else { "rover" };
        let node =
            |k| format!("[[node]]\nname='n{k}'\nrole='{}'\nstorage='1 GB'\nslots=1\n", role(k));
        let nodes: String = (0..5).map(node).collect();
        let fleet = desk.file("fleet.toml", &format!("name='f'\nmax_drift_ppm=200\n{nodes}"));
        init(&fleet, &desk.dir(), &Request::default())
    };
    sign(0).unwrap();
    sign(3).unwrap();
    let error = sign(4).err().unwrap().to_string();
    assert!(error.contains("first witnesses"), "{error}");
}

/// Signs a fleet whose nodes `n0` and so on have these further keys.
fn sign(desk: &Desk, head: &str, nodes: &[&str], request: Request) -> Result<Summary, Error> {
    let node = |(k, keys)| format!("[[node]]\nname='n{k}'\nstorage='1 GB'\nslots=0\n{keys}\n");
    let nodes: String = nodes.iter().enumerate().map(node).collect();
    let text = format!("name='f'\nmax_drift_ppm=200\n{head}\n{nodes}");
    init(&desk.file("fleet.toml", &text), &desk.dir(), &request)
}

#[test]
fn a_relay_neither_leaves_nor_joins_the_first_witnesses() {
    let (north, south) = ("role='lander'\nbasin='n'", "role='rover'\nbasin='s'");
    let basins = [[north; 4], [south; 4]].concat();
    for (others, before, after) in [
        (&basins[..], "role='lander'\nbasin='s'", "role='relay'\nbasin='s'"),
        (&["role='rover'"; 3], "role='relay'", "role='lander'"),
    ] {
        let desk = Desk::new();
        let sign = |last| sign(&desk, "", &[others, &[last]].concat(), Request::default());
        sign(before).unwrap();
        let error = sign(after).unwrap_err().to_string();
        assert!(error.contains("first witnesses"), "{error}");
    }
}

#[test]
fn a_start_refuses_the_signed_file_that_a_running_node_would() {
    let (desk, [lone, mate]) = (Desk::new(), ["role='rover'", "role='rover'\nteam='t'"]);
    sign(&desk, "", &[lone; 4], Request::default()).unwrap();
    let signed = ["fleet.toml", "fleet.toml.issued"].map(|name| desk.dir().join(name));
    let backup = fs::read(&signed[0]).unwrap();
    sign(&desk, "", &[mate, mate, mate, lone], Request::default()).unwrap();
    let running = Setup::read(desk.settings("n0")).unwrap();
    fs::copy(&signed[0], running.settings.fleet.with_added_extension("held")).unwrap();
    for path in &signed {
        fs::write(path, &backup).unwrap();
    }
    for head in ["silence='9h'", ""] {
        sign(&desk, head, &[lone, mate, mate, mate], Request::default()).unwrap();
    }
    assert_eq!(Setup::read(desk.settings("n0")).unwrap().fleet.escrow, running.fleet.escrow);

    let edited = running.charter.text().replace("1 GB", "2 GB") + "#noted founders = 4\n";
    fs::write(running.settings.fleet.with_added_extension("held"), edited).unwrap();
    assert_eq!(Setup::read(desk.settings("n0")).unwrap().fleet.escrow, running.fleet.escrow);
}

#[test]
fn a_first_forecast_that_no_longer_fits_the_fleet_stops_no_node() {
    let (desk, nodes) = (Desk::new(), ["role='rover'"; 2]);
    let rows = "start,end,a,b,rate\n0,600,n0,odyssey,9000\n900,1500,odyssey,n1,9000\n";
    let request = Request { forecast: Some(desk.file("f.csv", rows)), ..Request::default() };
    sign(&desk, "foreign_relays=['odyssey']", &nodes, request).unwrap();
    sign(&desk, "", &nodes, Request::default()).unwrap();
    assert!(Setup::read(desk.settings("n0")).unwrap().forecast.contacts.is_empty());
}

#[test]
fn a_fleet_that_began_with_three_nodes_keeps_its_first_witnesses() {
    let desk = Desk::new();
    let [before, after] = [&["a", "b", "c"][..], &["a", "b", "c", "d"]].map(|names| {
        desk.init(names, Request::default()).unwrap();
        Setup::read(desk.settings("a")).unwrap().fleet.first_witnesses()
    });
    assert_eq!(before, after, "one file can become two plans");
}

#[test]
fn an_unsigned_fleet_file_never_changes_the_first_witnesses() {
    let desk = Desk::new();
    let text = |landers: &[usize], count| {
        let role = |k| if landers.contains(&k) { "lander" } else { "rover" };
        let node =
            |k| format!("[[node]]\nname='n{k}'\nrole='{}'\nstorage='1 GB'\nslots=1\n", role(k));
        format!("name='f'\nmax_drift_ppm=200\n{}", String::from_iter((0..count).map(node)))
    };
    for count in [5, 6] {
        init(&desk.file("fleet.toml", &text(&[5], count)), &desk.dir(), &Request::default())
            .unwrap();
    }
    let path = desk.settings("n0").fleet;
    let start = || {
        let setup = Setup::read(desk.settings("n0"))?;
        fs::write(path.with_added_extension("held"), setup.charter.local_text()).unwrap();
        Ok::<_, corvid_daemon::Error>(setup.fleet.first_witnesses())
    };
    let signed = start().unwrap();
    fs::write(&path, text(&[5], 6)).unwrap();
    for _ in 0..2 {
        assert_eq!(start().unwrap(), signed);
    }
    fs::write(&path, text(&[4, 5], 6)).unwrap();
    let error = start().unwrap_err().to_string();
    assert!(error.contains("take n3 from the fleet's first witnesses"), "{error}");
}

#[test]
fn a_rekey_revokes_every_certificate_that_the_node_was_given() {
    for removed in ["nodes/a/keys/node.key", "nodes/a"] {
        let desk = Desk::new();
        desk.init(&["a", "b"], Request::default()).unwrap();
        let first = desk.fingerprint("a");
        fs::rename(desk.dir().join(removed), desk.0.path().join("shipped")).unwrap();
        desk.init(&["a", "b"], Request::default()).unwrap();
        let second = desk.fingerprint("a");
        desk.init(&["a", "b"], Request { rekey: vec!["a".into()], ..Request::default() }).unwrap();
        let revoked = Setup::read(desk.settings("b")).unwrap().charter.clauses.revoked.clone();
        assert_eq!(revoked, [first, second].into());
    }
}

#[test]
fn a_rekey_is_refused_until_a_certificate_that_was_never_recorded_is_back() {
    let desk = Desk::new();
    desk.init(&["a"], Request::default()).unwrap();
    let (first, keys) = (desk.fingerprint("a"), desk.settings("a").keys);
    // As 0.3.0 left it.
    let record = desk.dir().join("deployment.toml");
    let text = fs::read_to_string(&record).unwrap();
    fs::write(record, text.split("[certificates").next().unwrap()).unwrap();
    let shipped = desk.0.path().join("shipped");
    fs::rename(&keys, &shipped).unwrap();
    desk.init(&["a"], Request::default()).unwrap();

    let rekey = || desk.init(&["a"], Request { rekey: vec!["a".into()], ..Request::default() });
    assert!(rekey().unwrap_err().to_string().contains("node.pem"));
    fs::copy(shipped.join("node.pem"), keys.join("node.pem")).unwrap();
    rekey().unwrap();
    assert!(Revoked::load(&desk.dir().join("revoked.txt")).unwrap().contains(&first));
}

#[test]
fn a_file_that_is_copied_over_one_node_s_reaches_no_other() {
    let desk = Desk::new();
    desk.file("run.sh", "#!/bin/sh");
    let text = "name='f'\nmax_drift_ppm=1\nkind.k.command=['./run.sh']
        node=[{name='n{1..2}',role='rover',storage='1 GB',slots=1}]";
    let run = || init(&desk.file("fleet.toml", text), &desk.dir(), &Request::default()).unwrap();
    let [given, other] = ["n1", "n2"].map(|node| node_dir(&desk.dir(), node));
    for (file, was_linked) in ["fleet.toml", "run.sh"].map(|it| [(it, false), (it, true)]).concat()
    {
        run();
        if was_linked {
            // As 0.3.0 left it.
            fs::remove_file(given.join(file)).unwrap();
            fs::hard_link(desk.dir().join(file), given.join(file)).unwrap();
            run();
        }
        let others = || [&other, &desk.dir()].map(|dir| fs::read(dir.join(file)).unwrap());
        let before = others();
        fs::write(given.join(file), "trial").unwrap();
        assert!(others() == before, "{file}");
    }
}

#[test]
fn a_node_whose_fleet_file_is_cut_short_starts_on_the_one_that_it_holds() {
    let desk = Desk::new();
    desk.init(&["a", "b"], Request::default()).unwrap();
    let path = desk.settings("a").fleet;
    let signed = fs::read_to_string(&path).unwrap();
    for len in [0, signed.find("rover").unwrap()] {
        let held = path.with_added_extension("held");
        fs::write(&path, &signed[..len]).unwrap();
        assert!(Setup::read(desk.settings("a")).is_err());
        fs::write(&held, &signed).unwrap();
        let setup = Setup::read(desk.settings("a")).unwrap();
        assert!(setup.is_signed && setup.charter.text() == signed);
        fs::remove_file(held).unwrap();
    }
}

#[test]
fn a_copy_that_is_cut_anywhere_is_not_taken_for_an_unsigned_file() {
    let desk = Desk::new();
    let sign = |word| {
        let text = format!(
            "name='f'\nmax_drift_ppm=1\nnode=[{{name='a',role='rover',storage='1 GB',slots=1}}]
            [kind.k]\nversion='{word}'\ncommand=['{word}']"
        );
        init(&desk.file("fleet.toml", &text), &desk.dir(), &Request::default()).unwrap();
        fs::read_to_string(desk.settings("a").fleet).unwrap()
    };
    let (old, new, path) = (sign("cat"), sign("tac"), desk.settings("a").fleet);
    fs::write(path.with_added_extension("held"), &old).unwrap();
    for len in 0..new.trim_end().len() {
        fs::write(&path, &new[..len]).unwrap();
        let setup = Setup::read(desk.settings("a")).unwrap();
        assert!(setup.is_signed && setup.charter.text() == old, "it runs on {:?}", &new[..len]);
    }
    for whole in [&new, new.trim_end()] {
        fs::write(&path, whole.replace("'tac'", "'rev'")).unwrap();
        let edited = Setup::read(desk.settings("a")).unwrap();
        assert_eq!(edited.fleet.kinds["k"].command, Some(vec!["rev".into()]));
    }
}

#[test]
fn a_node_that_has_only_ever_had_an_unsigned_file_knows_the_founders() {
    let desk = Desk::new();
    for names in [&["a", "b", "c"][..], &["a", "b", "c", "d"]] {
        desk.init(names, Request::default()).unwrap();
    }
    fs::copy(desk.0.path().join("fleet.toml"), desk.settings("a").fleet).unwrap();
    let [a, b] =
        ["a", "b"].map(|it| Setup::read(desk.settings(it)).unwrap().fleet.first_witnesses());
    assert_eq!(a, b, "one file can become two plans");
}

#[test]
fn an_edit_of_the_signed_file_itself_is_checked_like_any_other() {
    let desk = Desk::new();
    desk.init(&["a", "b", "c", "d", "e"], Request::default()).unwrap();
    let path = desk.dir().join("fleet.toml");
    let sign = |from: &str, to: &str| {
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, text.replace(from, to)).unwrap();
        let outcome = init(&path, &desk.dir(), &Request::default());
        outcome.inspect_err(|_| fs::write(&path, text).unwrap()).map_err(|it| it.to_string())
    };
    let promote = || sign("'e'\nrole='rover'", "'e'\nrole='lander'").unwrap_err();
    assert!(sign("slots=1", "slots=2").unwrap().amended);
    assert!(promote().contains("first witnesses"));
    assert!(sign("name='f'", "name='g'").unwrap_err().contains("must stay f"));

    // As 0.3.0 left it.
    fs::remove_file(path.with_added_extension("issued")).unwrap();
    assert!(promote().contains("undo your edits"));
    assert!(!sign("", "").unwrap().amended);
    fs::remove_dir_all(desk.dir().join("nodes")).unwrap();
    assert!(promote().contains("first witnesses"));
}

/// 0.3.0 kept no second copy, and its nodes' fleet files were hard links to the folder's own.
fn edit_as_under_the_last_release(desk: &Desk, edited: &[&str]) {
    let path = desk.dir().join("fleet.toml");
    fs::remove_file(path.with_added_extension("issued")).unwrap();
    let text = fs::read_to_string(&path).unwrap().replace("slots=1", "slots=2");
    let of_nodes = edited.iter().map(|node| node_dir(&desk.dir(), node).join("fleet.toml"));
    for path in of_nodes.chain([path]) {
        fs::write(path, &text).unwrap();
    }
}

#[test]
fn the_operators_own_file_is_signed_though_no_copy_is_as_it_was_signed() {
    let desk = Desk::new();
    desk.init(&["a", "b"], Request::default()).unwrap();
    edit_as_under_the_last_release(&desk, &["a", "b"]);
    assert!(desk.init(&["a", "b"], Request::default()).unwrap().amended);
}

#[test]
fn an_edited_signed_file_is_not_checked_against_its_own_copy() {
    let desk = Desk::new();
    desk.init(&["a", "b", "c", "d", "e"], Request::default()).unwrap();
    edit_as_under_the_last_release(&desk, &[]);
    let path = desk.dir().join("fleet.toml");
    let text = fs::read_to_string(&path).unwrap();
    let text = text.replace("'e'\nrole='rover'", "'e'\nrole='lander'");
    fs::write(path, &text).unwrap();
    let error = init(&desk.file("copy.toml", &text), &desk.dir(), &Request::default()).unwrap_err();
    assert!(error.to_string().contains("undo your edits"), "{error}");
}

#[test]
fn no_change_is_checked_against_the_old_file_of_a_retired_node() {
    let desk = Desk::new();
    desk.init(&["a", "b"], Request::default()).unwrap();
    desk.init(&["a", "b"], Request { retire: vec!["b".into()], ..Request::default() }).unwrap();
    edit_as_under_the_last_release(&desk, &["a"]);
    assert!(init(&desk.dir().join("fleet.toml"), &desk.dir(), &Request::default()).is_err());
}
