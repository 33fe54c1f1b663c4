//! What `init` does to the Python in a bundle. These need the system's `python3`.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use corvid_deploy::{Request, Summary, init};
use tempfile::TempDir;

struct Desk(TempDir);

impl Desk {
    fn with_modules(count: usize) -> Self {
        let desk = Self(TempDir::new().unwrap());
        fs::create_dir(desk.path("app")).unwrap();
        for k in 0..count {
            let line =
                |n: usize| format!("def f{n}(x): return x in {{'{}', 'b', 'c'}}\n", n * 7919 + k);
            desk.write(&format!("app/m{k}.py"), &String::from_iter((0..100).map(line)));
        }
        desk
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    fn init(&self, python: &str, same_output: &[&str]) -> Summary {
        let text = format!(
            "name='f'\nmax_drift_ppm=200\nnode=[{{name='a',role='rover',storage='1 GB',slots=1}}]
            kind.k={{bundle=['app'],command=['{python}','{{bundle}}/app/m0.py']}}"
        );
        self.write("fleet.toml", &text);
        let same_output = same_output.iter().map(|it| it.to_string()).collect();
        let request = Request { same_output, ..Request::default() };
        init(&self.path("fleet.toml"), &self.path("out"), &request).unwrap()
    }

    fn parts(&self) -> BTreeSet<PathBuf> {
        fs::read_dir(self.path("out/bundles/parts")).unwrap().map(|it| it.unwrap().path()).collect()
    }
}

#[test]
#[ignore = "needs Python"]
fn a_changed_line_adds_few_bytes_and_a_run_by_hand_adds_none() {
    let desk = Desk::with_modules(200);
    assert_eq!(desk.init("python3", &[]).warnings, [""; 0]);
    assert!(!desk.path("app/__pycache__").exists(), "the user's folder is left alone");
    let before = desk.parts();

    let mut by_hand = Command::new("python3");
    by_hand.args(["-E", "-c", "import m1"]).current_dir(desk.path("app")).status().unwrap();
    assert!(desk.path("app/__pycache__").exists());
    assert!(!desk.init("python3", &[]).amended);

    let module = fs::read_to_string(desk.path("app/m100.py")).unwrap();
    desk.write("app/m100.py", &format!("# a comment\n{module}"));
    desk.init("python3", &["k"]);
    let added: u64 = desk.parts().difference(&before).map(|it| it.metadata().unwrap().len()).sum();
    assert!((1..100_000).contains(&added), "{added}");
}

#[test]
fn a_python_that_only_the_nodes_have_gives_a_warning() {
    let warnings = Desk::with_modules(1).init("python3.99", &[]).warnings;
    assert!(warnings.concat().contains("is not compiled"), "{warnings:?}");
}

/// Python's own writer takes a short write for a whole one, in some releases.
#[test]
#[ignore = "needs Python"]
fn bytecode_that_the_disk_cut_short_is_not_signed() {
    let [cramped, bare] = [(); 2].map(|()| Desk::with_modules(1));
    let limit = "printf '#!/bin/sh\nulimit -f 4; exec python3 \"$@\"' > python3; chmod +x python3";
    Command::new("sh").args(["-c", limit]).current_dir(cramped.path("")).status().unwrap();
    let warnings = cramped.init(cramped.path("python3").to_str().unwrap(), &[]).warnings;
    assert!(warnings.concat().contains("File too large"), "{warnings:?}");
    bare.init("python3.99", &[]);
    let bytes = |desk: &Desk| Vec::from_iter(desk.parts().iter().map(|it| fs::read(it).unwrap()));
    assert!(bytes(&cramped) == bytes(&bare), "nothing of it is in the bundle");
}

#[test]
#[ignore = "needs Python"]
fn a_module_whose_name_is_too_long_for_bytecode_does_not_stop_the_rest() {
    let desk = Desk::with_modules(1);
    desk.write(&format!("app/{}.py", "n".repeat(250)), "");
    assert_eq!(desk.init("python3", &[]).warnings, [""; 0]);
}

/// As after an upgrade, or on a machine with another Python.
#[test]
#[ignore = "needs Python"]
fn a_signed_bundle_stays_for_as_long_as_its_files_and_version_do() {
    let desk = Desk::with_modules(2);
    let python = desk.path("python3").display().to_string();
    desk.write("python3", "#!/bin/sh\n[ -e $0.works ] && exec python3 \"$@\"");
    Command::new("chmod").args(["+x", &python]).status().unwrap();
    desk.init(&python, &[]);
    let before = desk.parts();
    desk.write("python3.works", "");
    let again = desk.init(&python, &[]);
    assert_eq!((again.amended, desk.parts()), (false, before.clone()));
    desk.write("app/m0.py", "");
    desk.init(&python, &["k"]);
    assert_ne!(desk.parts(), before);
}
