//! A read that fails says that the disk is failing, and nothing about the data.

use larchdb::ErrorKind;

use super::*;

/// Has `work` meet failures from each of its reads in turn, and counts how often it blames the disk.
fn times_blamed(work: impl Fn(&Replica) -> larchdb::Result<bool>) -> usize {
    let (sound, mut blamed) = (Disks::new().depot, 0);
    for failures in [1, 4] {
        for read in 0.. {
            let disk = sound.copy();
            let (depot, before) = (open(&disk), disk.reads());
            disk.fail_reads_after(read, failures);
            blamed += usize::from(work(&depot).unwrap_or_else(|error| {
                assert_eq!(error.kind(), ErrorKind::Disk, "{failures} from read {read}: {error}");
                true
            }));
            if disk.reads() <= before + read {
                break;
            }
        }
    }
    blamed
}

#[test]
fn verify_finds_no_wrong_bytes_in_sound_data() {
    let verify = |depot: &Replica| {
        let verified = depot.verify()?;
        assert!(!verified.has_wrong_bytes);
        Ok(verified.damaged.len() + verified.damaged_deltas.len() > 0)
    };
    assert!(times_blamed(verify) > 0);
}

#[test]
fn nor_does_backup() {
    assert!(times_blamed(|depot| depot.back_up("/backup").map(|_| false)) > 0);
}

#[test]
fn a_wrong_byte_in_a_node_or_a_delta_is_still_damage() {
    let sound = Disks::new().depot;
    let delta = sound.files().into_iter().find(|path| path.starts_with("/replica/parcels/whole")).unwrap();
    let nodes = frames(&sound).into_iter().filter(|(.., is_node)| *is_node);
    let mut found = [0, 0];
    for (path, offset, _) in nodes.chain([(delta, 0, false)]) {
        let disk = sound.copy();
        scribble(&disk, &path, offset);
        let verified = open(&disk).verify().unwrap();
        let counts = [verified.damaged.len(), verified.damaged_deltas.len()];
        assert_eq!(verified.has_wrong_bytes, counts != [0, 0]);
        found = [found[0] + counts[0], found[1] + counts[1]];
    }
    assert!(!found.contains(&0));
}
