use std::io::{Read, Seek, SeekFrom};
use std::sync::Arc;

use larch_store::MemoryDisk;
use larch_transfer::parcels::PIECE;
use larch_trust::{Identity, SecretKey};

use crate::*;

fn depot() -> Identity {
    Identity::found("depot", SecretKey::from_seed([1; 32]), 0).unwrap()
}

fn folder_on(disk: &MemoryDisk) -> Folder {
    Folder::new(Arc::new(disk.clone()), "/attachments".into())
}

fn noise(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    bytes
}

fn attach(folder: &Folder, bytes: &[u8]) -> Result<Label> {
    let staged = folder.stage::<Error>((&depot(), "photo".into(), [2; 16]), bytes, |_| Ok(()))?;
    let label = staged.label().clone();
    staged.put_in_place().map(|()| label)
}

fn reader(folder: &Folder, label: &Label) -> Reader {
    Reader::new(folder.open(label.reference()).unwrap().unwrap(), std::io::Error::other)
}

fn read(folder: &Folder, label: &Label) -> std::io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    reader(folder, label).read_to_end(&mut bytes).map(|_| bytes)
}

#[test]
fn any_size_is_copied_and_read_from_anywhere() {
    for length in [0, 1, PIECE, PIECE + 1, 1 << 20, 1000 * PIECE + 1] {
        let (first, second) = (folder_on(&MemoryDisk::new()), folder_on(&MemoryDisk::new()));
        let bytes = noise(length);
        let label = attach(&first, &bytes).unwrap();
        assert!(first.copy_to(label.id(), &second).unwrap());
        assert_eq!(second.open_labelled(label.id()).unwrap().unwrap().0, label);
        assert!(read(&second, &label).unwrap() == bytes);
        let (mut reader, mut tail) = (reader(&second, &label), Vec::new());
        reader.seek(SeekFrom::End(-(length as i64) / 3)).unwrap();
        reader.read_to_end(&mut tail).unwrap();
        assert!(tail == bytes[length - length / 3..]);
    }
}

#[test]
fn a_reference_is_read_as_it_was_written() {
    let reference = attach(&folder_on(&MemoryDisk::new()), b"photo").unwrap().reference();
    let text = reference.to_string();
    assert_eq!(Reference::parse(text.as_bytes()), Some(reference));
    for other in [&text[1..], &text[..text.len() - 1], &format!("{text}000000000000"), &format!("{text}:")] {
        assert_eq!(Reference::parse(other.as_bytes()), None);
    }
}

#[test]
fn no_flipped_byte_is_given_out_and_only_its_piece_comes_again() {
    let bytes = noise(3 * PIECE);
    for offset in [0, PIECE + 5, 3 * PIECE - 1, 3 * PIECE + 40] {
        let (disk, sound) = (MemoryDisk::new(), folder_on(&MemoryDisk::new()));
        let (folder, label) = (folder_on(&disk), attach(&sound, &bytes).unwrap());
        sound.copy_to(label.id(), &folder).unwrap();
        disk.flip(&disk.files()[0], offset as u64).unwrap();
        assert!(read(&folder, &label).is_err());

        folder.set_aside(label.id()).unwrap();
        let mut again = folder.receive(label.clone()).unwrap();
        let missing = Vec::from_iter(again.missing().into_iter().flatten());
        assert_eq!(missing.len(), if offset < 3 * PIECE { 1 } else { 4 });
        assert!(matches!(again.put(missing[0], &[0; PIECE]), Err(Error::WrongPiece(_))));
        sound.copy_to(label.id(), &folder).unwrap();
        assert!(read(&folder, &label).unwrap() == bytes);
    }
}

#[test]
fn a_power_cut_at_any_moment_leaves_all_of_a_file_or_none() {
    let (sound, bytes) = (folder_on(&MemoryDisk::new()), noise(2 * PIECE + 9));
    let label = attach(&sound, &bytes).unwrap();
    type Way<'a> = &'a dyn Fn(&Folder) -> Result<()>;
    let ways: [Way; 2] = [&|to| attach(to, &bytes).map(drop), &|to| sound.copy_to(label.id(), to).map(drop)];
    for (way, operations) in ways.iter().flat_map(|way| (0..40).map(move |count| (way, count))) {
        let disk = MemoryDisk::new();
        disk.power_off_after(operations);
        let is_confirmed = way(&folder_on(&disk)).is_ok();
        assert!(is_confirmed || operations < 39);
        disk.crash(operations);
        let folder = folder_on(&disk.process());
        if !is_confirmed && !folder.has(label.id()).unwrap() {
            sound.copy_to(label.id(), &folder).unwrap();
        }
        assert!(read(&folder, &label).unwrap() == bytes);
    }
}

#[test]
fn only_a_depot_of_the_fleet_purges() {
    let (depot, key) = (depot(), SecretKey::from_seed([3; 32]));
    let certificate = depot.issue("van", larch_trust::Role::Van, key.public(), 0).unwrap();
    let (fleet, id) = (certificate.fleet(), Id([4; 16]));
    assert!(Purge::sign(&Identity { key: key.clone(), certificate }, id).is_err());
    assert!(Purge::sign(&Identity::found("other", key, 0).unwrap(), id).unwrap().check(fleet).is_err());
    let mut purge = Purge::sign(&depot, id).unwrap();
    assert!(purge.check(fleet).is_ok());
    purge.id = Id([5; 16]);
    assert!(purge.check(fleet).is_err());
}
