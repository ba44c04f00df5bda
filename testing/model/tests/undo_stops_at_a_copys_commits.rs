//! A van's log of moves knows nothing of the commits that another copy of the van made.

use larch_model::{History, play};

use crate::support::ends;

/// Plays `history`, whose last step is an undo, and gives whether that did anything, and the end of `k`.
#[track_caller]
fn last_undo(history: &str) -> (bool, String) {
    let played = play(&history.parse::<History>().expect("it is well formed"), true);
    assert_eq!(played.violation, None, "{history}");
    let (_, has_acted) = played.steps.iter().rfind(|(verb, _)| *verb == "undo").expect("it has an undo");
    (*has_acted, played.end["k"].to_string())
}

const RESTORED: &str = "v1 send v2; v1 restore; v2 send v1";

#[test]
fn a_save_that_the_lost_disk_undid_is_not_undone_twice() {
    let lost = "v1 set k -; v1 set k A; d1 set j B; v1 set k B; v1 backup; v1 undo; v1 get d1; v1 undo";
    assert_eq!(last_undo(&format!("{lost}; {RESTORED}; v1 undo")), (false, "-".into()));
}

#[test]
fn undoing_an_older_save_never_withdraws_what_a_copy_wrote_after_it() {
    let lost = "v1 set k B; v1 backup; v1 set k C";
    assert_eq!(last_undo(&format!("{lost}; {RESTORED}; v1 undo")), (false, "C".into()));
    let twin = "v1 set k B; v1 commit; v1 twin; v1+ set k C; v1+ send v2; v2 send v1; v1 undo";
    assert_eq!(last_undo(twin), (false, "C".into()));
}

#[test]
fn other_saves_can_still_be_undone() {
    assert_eq!(last_undo("v1 set k B; v1 backup; v1 restore; v1 undo"), (true, "A".into()));
    let later = format!("v1 backup; v1 set k B; {RESTORED}; v1 set k C; v1 commit; v1 undo");
    assert_eq!(last_undo(&later), (true, "B".into()));
}

#[test]
fn and_at_its_merge_of_a_commit_that_the_backup_has() {
    ends(
        "j=B",
        "v3 set j B; v3/t set k C; v3 backup; v3 merge t; v3 send v2; v3 restore; v2 send v3; v3 undo",
    );
}

#[test]
fn and_at_its_delivery_of_a_merge_that_the_van_has_undone() {
    let undone = "v1 set k B; v1 sync d2; v1/t set k C; v1 merge t; v1 mirror; v1 undo";
    assert_eq!(last_undo(&format!("{undone}; v1+ send d1; v1 sync d1; v1 undo")), (false, "B|C".into()));
}
