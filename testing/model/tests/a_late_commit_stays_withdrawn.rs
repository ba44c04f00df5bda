//! A commit is withdrawn and written off, a later write replaces all that its branch shows, and the commit turns up.

use crate::support;

use larch_model::play;
use support::ends;

const TWO_WRITES: &str = "d1 put k -; v1 set k B; v1 sync d3; v1 set k C";
const WRITTEN_OFF: &str = "v1 send d1; d1 write-off; v1 load d1";

/// The branch waits for its own commits, and shows `B`. Another van, on the mainline that lacks them, shows the
/// depot's deletion. A write replaces the one that it was shown, and the other is a side.
#[track_caller]
fn leaves_the_hidden_write(taken_back: &str) {
    // A save of the value that the branch shows does nothing.
    let probe = format!("{TWO_WRITES}; {taken_back}; {WRITTEN_OFF}; v1 set k B");
    let played = play(&probe.parse().expect("it is well formed"), true);
    assert_eq!((played.violation, played.steps.last()), (None, Some(&("set", false))));
    ends("k=-|D", &format!("{TWO_WRITES}; {taken_back}; {WRITTEN_OFF}; v1 set k D"));
    ends("k=-|D", &format!("{TWO_WRITES}; {taken_back}; {WRITTEN_OFF}; v1 merge main; v1 set k D"));
    ends("k=B|D", &format!("{TWO_WRITES}; {taken_back}; {WRITTEN_OFF}; v2 load d1; v2 set k D"));
}

#[test]
fn the_write_under_one_that_was_undone_is_a_side() {
    leaves_the_hidden_write("v1 backup; v1 sync d3; v1 restore; v1 undo; v1 load d3");
}

#[test]
fn the_write_under_one_that_was_reverted_is_a_side() {
    leaves_the_hidden_write("v1 sync d3; v1 revert 0");
}
