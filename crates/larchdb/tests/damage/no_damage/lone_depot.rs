//! A depot that has no peer to mend it.

use super::*;

/// A lone depot that has merged several kinds of step, with the nodes that those wrote. A van that has yet to
/// hear of them is left in `behind`.
fn after_some_steps(behind: &Path) -> (MemoryDisk, Vec<(std::path::PathBuf, u64, bool)>) {
    let disk = MemoryDisk::new();
    let depot = Replica::init_in(on(&disk), Path::new(DIR), "depot-1").unwrap();
    home(&depot).save((0..300).map(|n| Edit::put(key(n), noise(n, 64)))).unwrap();
    let fleet = Fleet { served: serve(&depot, &[]), depot: depot.clone(), dir: tempfile::tempdir().unwrap() };
    let van = fleet.van("van-1");
    let other = fleet.van("van-2").dir().to_owned();
    copy_dir(&other, behind);
    drop(fleet.served);
    let earlier = frames(&disk);

    home(&van).save([7, 150, 290].map(|n| Edit::put(key(n), "morning"))).unwrap();
    home(&van).commit("").unwrap();
    home(&van)
        .save([Edit::put(key(7), "afternoon"), Edit::delete(key(20)), Edit::put("shed", "new")])
        .unwrap();
    commit_edit(&home(&depot), Edit::put(key(150), "office"));
    bundle(&van, &depot).unwrap();
    home(&depot).put(key(250), noise(1, 600)).unwrap();
    assert_eq!(depot.integrate().unwrap().main.conflict_count(), 1);
    let nodes = frames(&disk).into_iter().filter(|frame| frame.2 && !earlier.contains(frame)).collect();
    (disk.copy(), nodes)
}

#[test]
fn salvage_makes_any_one_node_of_the_last_steps_again_and_changes_nothing_else() {
    let dir = tempfile::tempdir().unwrap();
    let behind = dir.path().join("van");
    let (sound, nodes) = after_some_steps(&behind);
    let (expected, mut mended) = (main_of(&open(&sound.copy())), 0);
    for (path, offset, _) in nodes {
        println!("byte {offset} of {path:?}");
        let disk = sound.copy();
        scribble(&disk, &path, offset);
        let salvaged = Replica::salvage_in(on(&disk), Path::new(DIR)).unwrap();
        let depot = open(&disk);
        assert!(!salvaged.lost_commits);
        assert_eq!(
            (main_of(&depot).origin(), states(&main_of(&depot))),
            (expected.origin(), states(&expected))
        );
        // An index, the order of commits, the undo log and watches' cursors stop no van.
        for damage in depot.verify().unwrap().damaged {
            let record = damage.record.escape_ascii().to_string();
            assert!(
                ["run/", "commit-order", "undo/", "passed/"].iter().any(|spare| record.starts_with(spare)),
                "{record}"
            );
        }
        let copy = tempfile::tempdir().unwrap();
        copy_dir(&behind, &copy.path().join("van"));
        let van = Replica::open(copy.path().join("van")).unwrap();
        home(&van).put("barn", "new").unwrap();
        assert_eq!(night(&van, &serve(&depot, &[]).address), "");
        assert_eq!(differences(&states(&expected), &states(&main_of(&van))), ["barn"]);
        mended += salvaged.mended_nodes;
    }
    assert!(mended > 10);
}
