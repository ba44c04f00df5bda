//! Groups with known members, which threads alone could not be made to form.

use super::{Rewriters, Save};
use crate::replica::{HeadEdit, undo};
use crate::{Branch, Edit, ErrorKind, KeyRange, Replica, Result, Snapshot};

fn branch() -> (tempfile::TempDir, Branch) {
    let dir = tempfile::tempdir().unwrap();
    let replica = Replica::init(dir.path().join("depot"), "depot-1").unwrap();
    replica.branch("main").unwrap().save([Edit::put("a", "0"), Edit::put("b", "0")]).unwrap();
    replica.integrate().unwrap();
    (dir, replica.create_branch("survey", "main").unwrap())
}

/// A save such as `a=1 b=`, where an empty value deletes.
fn save(branch: &Branch, edits: &str) -> Save {
    let edit = |edit: &str| match edit.split_once('=').unwrap() {
        (key, "") => Edit::delete(key.to_owned()),
        (key, value) => Edit::put(key.to_owned(), value.to_owned()),
    };
    Save { branch: branch.clone(), sorted: edits.split(' ').map(edit).collect() }
}

fn together(saves: &[Save]) -> Vec<Result<Snapshot>> {
    let mut edit = HeadEdit::begin(&saves[0].branch.replica, "survey").unwrap();
    let outcomes = Rewriters::default().apply(&mut edit, saves);
    edit.finish().unwrap();
    outcomes.into_iter().map(|outcome| outcome.unwrap()).collect()
}

fn shown(version: &Snapshot) -> String {
    let mut all = Vec::new();
    let note =
        |key: &[u8], value: &[u8]| all.push(format!("{}={}", key.escape_ascii(), value.escape_ascii()));
    version.for_each(KeyRange::ALL, note).unwrap();
    all.join(" ")
}

#[test]
fn each_save_gets_a_version_with_its_own_writes() {
    let (_dir, branch) = branch();
    let outcomes = together(&["a=1", "a=2 c=2", "b=", "d=4"].map(|edits| save(&branch, edits)));
    let versions = Vec::from_iter(outcomes.iter().map(|it| shown(it.as_ref().unwrap())));
    assert_eq!(versions, ["a=1 d=4", "a=2 c=2 d=4", "a=1 d=4", "a=1 d=4"]);
    assert_eq!(shown(&branch.snapshot().unwrap()), "a=2 c=2 d=4");
}

#[test]
fn a_bad_save_fails_alone_and_a_guard_sees_no_save_of_its_group() {
    let (_dir, branch) = branch();
    branch.replica.create_branch("rival", "main").unwrap().put("a", "theirs").unwrap();
    branch.put("a", "ours").unwrap();
    let guarded = branch.expecting(branch.merge("rival").unwrap().stamp());
    let too_long = format!("{}=1", "k".repeat(2000));
    let saves =
        [(&branch, "c=1"), (&branch, "a=1 e=1"), (&guarded, "b=1"), (&guarded, "f=1"), (&branch, &too_long)];
    let outcomes = together(&saves.map(|(branch, edits)| save(branch, edits)));
    let kinds = Vec::from_iter(outcomes.iter().map(|it| it.as_ref().err().map(|error| error.kind())));
    assert_eq!(kinds[..4], [None, Some(ErrorKind::Conflict), None, Some(ErrorKind::HeadMoved)]);
    assert!(kinds[4].is_some());
    assert_eq!(shown(outcomes[2].as_ref().unwrap()), "a=theirs b=1");
    let after = branch.snapshot().unwrap();
    assert_eq!((shown(&after).as_str(), after.conflict_count()), ("a=theirs b=1 c=1", 1));
}

#[test]
fn a_guard_that_panics_fails_only_its_own_save() {
    let (_dir, branch) = branch();
    let faulty = branch.provided(|_| panic!("a bug in one caller's guard"));
    let mut edit = HeadEdit::begin(&branch.replica, "survey").unwrap();
    let outcomes = Rewriters::default().apply(&mut edit, &[save(&branch, "a=1"), save(&faulty, "b=1")]);
    edit.finish().unwrap();
    assert!(matches!(outcomes[..], [Ok(Ok(_)), Err(_)]));
    assert!(std::thread::spawn(move || faulty.put("b", "2")).join().is_err());
    assert_eq!(shown(&branch.put("c", "1").unwrap()), "a=1 b=0 c=1");
}

#[test]
fn undo_takes_back_one_save_at_a_time_whether_sealed_or_trimmed() {
    let states = ["a=1 c=3 z=9", "a=1 b=0 z=9", "a=0 b=0 z=9", "a=0 b=0"];
    for (seal_at, trim_at) in itertools::iproduct!(0..=states.len(), 0..=states.len()) {
        let (_dir, branch) = branch();
        branch.put("z", "9").unwrap();
        together(&["z=9", "a=1", "y=", "b= c=3", "d=4", "x="].map(|edits| save(&branch, edits)));
        for (step, state) in states.iter().enumerate() {
            if step == seal_at {
                branch.commit("").unwrap();
            }
            if step == trim_at {
                undo::trim(&branch.replica, true, 0..0).unwrap();
            }
            assert_eq!(shown(&branch.undo().unwrap()), *state);
        }
        assert_eq!(branch.undo().unwrap_err().kind(), ErrorKind::Invalid);
        // All that was sealed has been put back, so another crew's edits meet no conflict.
        let main = branch.replica.branch("main").unwrap();
        main.save(["a", "b", "c", "d"].map(|key| Edit::put(key, "7"))).unwrap();
        assert_eq!(main.merge("survey").unwrap().conflict_count(), 0);
    }
}

#[test]
fn a_rescue_finds_only_the_saves_that_still_stand() {
    let (_dir, branch) = branch();
    together(&["a=1", "b=1", "c=1"].map(|edits| save(&branch, edits)));
    branch.undo().unwrap();
    let session = branch.replica.session().unwrap();
    let saves = undo::saves_in(&session, "survey", None).unwrap();
    let keys = saves.iter().flat_map(|save| save.updates(&session)).map(|update| update.unwrap().key);
    assert_eq!(Vec::from_iter(keys), ["a", "b"]);
}

#[test]
fn many_threads_reach_the_root_of_one_save_and_each_can_be_undone() {
    let (_dir, branch) = branch();
    let key = |number: usize| format!("{number:06}");
    let before = branch.import((0..20_000).map(|n| Ok(Edit::put(key(n), "old".repeat(30))))).unwrap();
    let numbers = |thread: usize| (0..10).map(move |turn| (thread * 10 + turn) * 61);
    let alone = branch.replica.create_branch("alone", "survey").unwrap();
    let expected = alone.save((0..32).flat_map(numbers).map(|n| Edit::put(key(n), "new"))).unwrap();
    together(&Vec::from_iter((0..32).map(|thread| save(&branch, &format!("{}=new", key(thread * 610))))));
    std::thread::scope(|threads| {
        for thread in 0..32 {
            let put = |n| assert_eq!(branch.put(key(n), "new").unwrap().get(key(n)).unwrap().unwrap(), "new");
            threads.spawn(move || numbers(thread).for_each(put));
        }
    });
    assert_eq!(branch.snapshot().unwrap().root(), expected.root());
    for left in (0..320).rev() {
        assert_eq!(before.diff(&branch.undo().unwrap(), KeyRange::ALL).count(), left);
    }
}

#[test]
fn saves_from_a_pool_of_the_callers_never_wait_for_themselves() {
    use rayon::prelude::*;
    // Saves of 100 keys are small, but a group of them is a job for several threads.
    for keys in [1, 100] {
        let (_dir, branch) = branch();
        let pool = rayon::ThreadPoolBuilder::new().num_threads(32).build().unwrap();
        for value in ["new", "corrected"] {
            let edits = |save: u64| (0..keys).map(move |key| Edit::put(format!("{key:04}/{save:04}"), value));
            let save = |number: u32| branch.save(edits(number.into())).map(drop);
            pool.install(|| (0..1000).into_par_iter().with_max_len(1).try_for_each(save)).unwrap();
            assert_eq!(branch.snapshot().unwrap().len(), 2 + 1000 * keys);
        }
    }
}

#[test]
fn a_save_that_finds_its_branch_deleted_leaves_that_durable() {
    let (_dir, branch) = branch();
    branch.put("c", "1").unwrap();
    let mut edit = HeadEdit::begin(&branch.replica, "survey").unwrap();
    crate::tables::BRANCHES.forged().remove(&mut edit.batch, &"survey".into());
    // As a process leaves it that is killed before its sync.
    drop(edit.session.append(std::mem::take(&mut edit.batch)).unwrap());
    drop(edit);
    assert!(branch.snapshot().is_ok());
    assert_eq!(branch.put("c", "2").unwrap_err().kind(), ErrorKind::NotFound);
    assert_eq!(branch.snapshot().unwrap_err().kind(), ErrorKind::NotFound);
}

#[test]
fn a_stint_notes_the_same_keys_whether_or_not_it_is_told_which_were_saved() {
    let (_dir, branch) = branch();
    let groups: [(&[&str], bool); 4] = [
        (&["a=1", "c=1", r#"d={"x":1}"#], false),
        (&["a=2", "b=1", "b=0"], false),
        (&["e=1", "a=0 b=2"], true),
        (&["c=", "f=1"], true),
    ];
    for (group, returns_a_key) in groups {
        let saves = Vec::from_iter(group.iter().map(|edits| save(&branch, edits)));
        let begin = || HeadEdit::begin(&branch.replica, "survey").unwrap();
        let mut untold = begin();
        let before = untold.stint().unwrap();
        saves.iter().for_each(|save| untold.write(save.sorted.iter().cloned().map(Ok)).unwrap());
        let expected = untold.stint().unwrap();
        drop(untold);
        together(&saves);
        if before.is_some() {
            assert_eq!(begin().stint().unwrap(), expected);
            assert_eq!(expected != before, returns_a_key);
        }
    }
}

#[test]
fn a_save_at_once_is_an_ordinary_one_or_does_nothing() {
    let (_dir, branch) = branch();
    let edits = [Edit::put("b", "1"), Edit::delete("a"), Edit::put("b", "2")];
    let busy = HeadEdit::begin(&branch.replica, "survey").unwrap();
    assert!(branch.save_at_once(&edits).is_none());
    drop(busy);
    let before = branch.snapshot().unwrap();
    assert!(branch.expecting(before.stamp()).save_at_once(&edits).is_none());
    assert!(branch.save_at_once(&[Edit::put("a", vec![0; 1 << 20])]).is_none());
    assert!(branch.save_at_once(&[Edit::put(vec![0; 2000], "1")]).unwrap().is_err());
    assert_eq!(shown(&branch.snapshot().unwrap()), "a=0 b=0");
    assert_eq!(shown(&branch.save_at_once(&edits).unwrap().unwrap()), "b=2");
    assert_eq!(shown(&branch.snapshot().unwrap()), "b=2");
}

#[test]
fn no_save_is_made_at_once_while_another_process_could_hold_the_log() {
    let (dir, branch) = branch();
    let other = Replica::open(dir.path().join("depot")).unwrap();
    assert!(branch.save_at_once(&[Edit::put("a", "1")]).is_none());
    drop(other);
    assert_eq!(shown(&branch.save_at_once(&[Edit::put("a", "1")]).unwrap().unwrap()), "a=1 b=0");
}
