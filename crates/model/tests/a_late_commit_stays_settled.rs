//! A conflict that a write-off made, and a crew settled, when the lost commit turns up.

use crate::support;

use support::ends;

const DISPUTED: &str = "fields; v1 set k .y.; v1 sync d2; v1 set k ..q; v1 send d1; d1 write-off; v3 load d1";

#[test]
fn a_lost_field_that_was_chosen_stands_alone() {
    ends("k=Ayq", &format!("{DISPUTED}; v3 keep k 1; v3 sync d1"));
}

/// Expected to fail. The crew saw the lost commit's field as a side, but does not count as having seen that commit.
#[test]
#[should_panic(expected = "k=Axq|Ayq")]
fn a_lost_field_that_was_refused_does_not_come_back() {
    ends("k=Axq", &format!("{DISPUTED}; v3 keep k 0; v3 sync d1"));
}
