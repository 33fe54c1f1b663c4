use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;

use corvid_tree::{Error, Part, pack, unpack};
use tar::{Builder, EntryType, Header};
use tempfile::{TempDir, tempdir};

fn folder_of(names: &[&str]) -> TempDir {
    let folder = tempdir().unwrap();
    for name in names {
        let path = folder.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, name).unwrap();
    }
    folder
}

fn packed(folder: &Path) -> Vec<u8> {
    let mut archive = Vec::new();
    pack(folder, &mut archive).unwrap();
    archive
}

/// Bypasses the checks that `tar` makes on names.
fn crafted(name: &str, kind: EntryType) -> Vec<u8> {
    let mut header = Header::new_gnu();
    header.as_old_mut().name[..name.len()].copy_from_slice(name.as_bytes());
    header.set_entry_type(kind);
    header.set_size(0);
    header.set_cksum();
    let mut builder = Builder::new(Vec::new());
    builder.append(&header, &[][..]).unwrap();
    builder.into_inner().unwrap()
}

#[test]
fn only_names_and_bytes_matter() {
    let one = folder_of(&["b", "a/y", "a/x", "a.txt"]);
    let other = folder_of(&["a.txt", "a/x", "a/y", "b"]);
    fs::set_permissions(other.path().join("b"), fs::Permissions::from_mode(0o700)).unwrap();
    fs::File::open(other.path().join("b")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    assert!(packed(one.path()) == packed(other.path()));
}

/// Nodes built with different versions of `tar` must agree on a tree's hash.
#[test]
fn the_format_is_pinned() {
    let folder = folder_of(&["b", "a/x", &"long/d".repeat(30)]);
    assert_eq!(blake3::hash(&packed(folder.path())).to_hex()[..16], *"5aa71c81414f94b4");
}

#[test]
fn a_tree_comes_back_whole() {
    let long = format!("{}/é \n.bin", "d".repeat(200));
    let folder = folder_of(&["a", &long]);
    fs::create_dir(folder.path().join("empty")).unwrap();
    let (archive, target) = (packed(folder.path()), tempdir().unwrap());
    let copy = target.path().join("copy");
    unpack(&archive[..], &copy).unwrap();
    assert_eq!(fs::read_to_string(copy.join(&long)).unwrap(), long);
    assert!(copy.join("empty").is_dir());
    assert!(packed(&copy) == archive);
    assert!(matches!(unpack(&archive[..], &copy), Err(Error::Io { .. })), "it never overwrites");
}

#[test]
fn links_are_not_packed() {
    let folder = folder_of(&["a"]);
    symlink("a", folder.path().join("link")).unwrap();
    assert!(matches!(pack(folder.path(), Vec::new()), Err(Error::Special(_))));
}

#[test]
fn bad_archives_are_refused() {
    let root = tempdir().unwrap();
    let refusal = |archive: &[u8]| {
        let error = unpack(archive, &root.path().join("tree")).unwrap_err();
        fs::remove_dir_all(root.path().join("tree")).unwrap();
        assert_eq!(fs::read_dir(root.path()).unwrap().count(), 0);
        error
    };
    for name in ["../x", "a/../../x", root.path().join("x").to_str().unwrap()] {
        assert!(matches!(refusal(&crafted(name, EntryType::Regular)), Error::Escapes(_)));
    }
    for kind in [EntryType::Symlink, EntryType::Link, EntryType::Fifo, EntryType::Char] {
        assert!(matches!(refusal(&crafted("x", kind)), Error::Special(_)));
    }
    assert!(matches!(refusal(&[7; 1024]), Error::Damaged(_)));
    let whole = packed(folder_of(&["file"]).path());
    assert!(matches!(refusal(&whole[..514]), Error::WrongSize(_)));
}

#[test]
fn an_archive_with_a_damaged_header_is_refused_or_unpacks_inside_its_folder() {
    let whole = packed(folder_of(&["a/x", "b"]).path());
    // Each header starts with the name, mode, owner, size, time, checksum and kind.
    for at in (0..whole.len() - 1024).filter(|at| matches!(at % 512, 0..8 | 100..160)) {
        let mut archive = whole.clone();
        archive[at] ^= 0x2e;
        // A header's checksum would refuse nearly all of them unread.
        let block = &mut archive[at / 512 * 512..][..512];
        if block[257..262] == *b"ustar" {
            let mut header = Header::from_byte_slice(block).clone();
            header.set_cksum();
            block.copy_from_slice(header.as_bytes());
        }
        if corvid_tree::check(&archive[..]).is_ok() {
            let root = tempdir().unwrap();
            unpack(&archive[..], &root.path().join("tree")).expect("it passed the check");
            assert_eq!(fs::read_dir(root.path()).unwrap().count(), 1);
        }
    }
}

#[test]
fn a_part_that_is_cut_out_is_what_it_would_be_alone() {
    let long = format!("a/b/{}", "x".repeat(120));
    let folder = folder_of(&["a/b/c", &long, "a/d", "a.txt", "ab/e"]);
    let cut = |name: &str| {
        let (archive, mut bytes) = (std::io::Cursor::new(packed(folder.path())), Vec::new());
        Some((corvid_tree::cut(archive, Path::new(name), &mut bytes).unwrap()?, bytes))
    };
    for name in ["a", "a/b", "ab"] {
        assert_eq!(cut(name), Some((Part::Folder, packed(&folder.path().join(name)))));
    }
    assert_eq!(cut(&long), Some((Part::File, long.clone().into_bytes())));
    assert_eq!((cut("b"), cut("a/d/e")), (None, None));
}
