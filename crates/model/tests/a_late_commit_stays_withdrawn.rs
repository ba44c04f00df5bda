//! A commit is withdrawn and written off, a later write replaces all that mainline shows, and the commit turns up.

use larch_model::{History, play};

#[track_caller]
fn end_of_k(history: &str) -> String {
    let played = play(&history.parse::<History>().expect("it is well formed"), true);
    assert_eq!(played.violation, None, "{history}");
    played.end["k"].to_string()
}

const TWO_WRITES: &str = "d1 put k -; v1 set k B; v1 sync d3; v1 set k C";
/// The branch would wait for its own commit, so the crew merges the mainline that lacks it.
const WRITTEN_OFF: &str = "v1 send d1; d1 write-off; v1 load d1; v1 merge main; v1 set k D";

#[test]
fn the_write_under_one_that_was_undone_is_a_side() {
    let undone = "v1 backup; v1 sync d3; v1 restore; v1 undo; v1 load d3";
    assert_eq!(end_of_k(&format!("{TWO_WRITES}; {undone}; {WRITTEN_OFF}")), "B|D");
}

#[test]
fn the_write_under_one_that_was_reverted_is_a_side() {
    assert_eq!(end_of_k(&format!("{TWO_WRITES}; v1 sync d3; v1 revert 0; {WRITTEN_OFF}")), "B|D");
}
