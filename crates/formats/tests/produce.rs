//! `[[produce]]` blocks that name real files.

use std::fs;

use corvid_formats::Scenario;
use corvid_protocol::ids::NodeId;
use tempfile::{TempDir, tempdir};

fn read(dir: &TempDir, blocks: &[&str]) -> Result<Scenario, String> {
    let block = |keys| format!("[[produce]]\nnode = 'r-1'\nfrom = '0s'\nto = '4s'\n{keys}\n");
    let scenario = "fleet = 'fleet.toml'\ncontacts = 'contacts.csv'\nduration = '1h'\n".to_owned()
        + &String::from_iter(blocks.iter().map(block));
    let fleet = "name='f'\nnode=[{name='r-{1..2}',role='rover',storage='1 GB',slots=1}]";
    let files = [
        ("scenario.toml", &*scenario),
        ("fleet.toml", fleet),
        ("contacts.csv", "start,end,a,b,rate\n"),
        ("frames/10/a", "1"),
        ("frames/9/b10", "22"),
        ("frames/9/b2", ""),
        ("frames/09.txt", "4444"),
        ("odd/a\nb", ""),
    ];
    for (name, text) in files {
        let path = dir.path().join(name);
        fs::create_dir_all(path.with_file_name("")).unwrap();
        fs::write(path, text).unwrap();
    }
    fs::create_dir_all(dir.path().join("empty")).unwrap();
    Scenario::read(dir.path().join("scenario.toml")).map_err(|error| error.to_string())
}

#[test]
fn a_folders_files_appear_in_the_order_of_their_numbers_at_their_scale() {
    let dir = tempdir().unwrap();
    for name in ["raw", "raw/"] {
        let block = format!("name = '{name}'\nfiles = 'frames'\nscale = 10");
        let production = read(&dir, &[&block]).unwrap().production;
        let items = Vec::from_iter(production.items(NodeId(0)));
        assert_eq!(
            Vec::from_iter(items.iter().map(|it| (it.at, &*it.name, it.size))),
            [
                (0, "raw/09.txt", 40),
                (1_000, "raw/9/b2", 0),
                (2_000, "raw/9/b10", 20),
                (3_000, "raw/10/a", 10)
            ]
        );
        assert_eq!(production.file("raw/10/a").unwrap(), dir.path().join("frames/10/a"));
        assert!(production.check_data_scale(10).is_ok() && production.check_data_scale(1).is_err());
    }
}

#[test]
fn one_sample_can_stand_for_many_items() {
    let dir = tempdir().unwrap();
    let production =
        read(&dir, &["name = 'raw/{1..3}'\nfiles = 'frames/10/a'"]).unwrap().production;
    let names = Vec::from_iter(production.items(NodeId(0)).map(|it| it.name));
    assert_eq!(names, ["raw/1", "raw/2", "raw/3"]);
}

#[test]
fn a_block_that_cannot_be_played_is_refused_with_its_cause() {
    let (dir, file) = (tempdir().unwrap(), "name = 'a'\nfiles = 'frames/10/a'");
    let cases: [(&[&str], _); 11] = [
        (&["name = 'a'"], "either a `size` or `files`"),
        (&["name = 'a'\nsize = '1 B'\nfiles = 'frames'"], "either a `size` or `files`"),
        (&["name = 'a'\nsize = '1 B'\nscale = 2"], "needs `files`"),
        (&["name = 'a'\nfiles = 'frames'\nscale = 0"], "at least 1"),
        (&["name = 'a'\nfiles = 'frames'\nscale = 9000000000000000000"], "over the limit"),
        (&["name = 'a'\nfiles = 'nowhere'"], "No such file"),
        (&["name = 'a'\nfiles = ''"], "is empty"),
        (&["name = 'a'\nfiles = 'empty'"], "holds no file"),
        (&["name = 'a'\nfiles = 'odd'"], "a\\nb"),
        (&[file, "name = 'a'\nfiles = 'frames/09.txt'"], "has two files"),
        (&[file, "name = 'a'\nsize = '1 B'"], "is used twice"),
    ];
    for (blocks, cause) in cases {
        let error = read(&dir, blocks).map(drop).unwrap_err();
        assert!(error.contains(cause), "{blocks:?}: {error}");
    }
}
