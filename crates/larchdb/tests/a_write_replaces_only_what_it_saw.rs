//! A write replaces what its branch showed, and every other write stays as a side.
#![allow(clippy::unwrap_used)]

mod story;
mod support;

use story::Story;

#[test]
fn a_side_that_the_van_could_not_see_survives_its_next_write() {
    // The office deletes the key and restores it, which the van cannot tell from no change.
    Story::whole("v1 put B; d put -; d put A; v1 get; v1 shows B; v1 put C").ends_as("A|C");
}

#[test]
fn a_write_after_opposite_resolutions_keeps_the_other_one() {
    Story::whole(
        "v1 put B; v2 put C; v1 sync; v2 sync; v1 sync; v1 resolve B; v2 resolve C; v2 sync; v1 get",
    )
    .then("v1 resolve D")
    .ends_as("C|D");
}

#[test]
fn a_conflict_that_the_van_showed_is_settled_by_it() {
    Story::whole("v1 put B; v2 put C; v2 sync; v1 get; v1 shows B|C; v1 resolve D").ends_as("D");
}

#[test]
fn a_write_does_not_replace_what_a_hidden_side_had_replaced() {
    Story::whole("v1 put B; d put C; d put A as again; v1 get; v1 put D; d revert again").ends_as("C|D");
}

#[test]
fn equal_writes_agree_and_each_holds_the_value() {
    Story::whole("v1 put B as one; v2 put B; v1 sync; v2 sync; d shows B; d revert one").ends_as("B");
}

#[test]
fn a_cherry_pick_that_clashes_joins_the_conflict() {
    Story::whole("d put D as old; d put A; v1 get; v1 put B; d put C; v1 sync; d pick old; d shows B|C|D")
        .ends_as("B|C|D");
}

#[test]
fn a_cherry_pick_settles_no_conflict() {
    Story::whole("v1 put B; d put C; v1 sync; d resolve D as fix; d revert fix; d shows B|C; d pick fix")
        .ends_as("B|C|D");
}

#[test]
fn a_join_keeps_no_side_that_another_crew_has_replaced() {
    Story::whole("v1 put D as old; v1 put E; v1 sync; v1 pick old; v1 shows D|E; d put F").ends_as("D|F");
}
