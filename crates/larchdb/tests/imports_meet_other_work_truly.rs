//! What a conflict says when an imported edit is one of its sides, and what two imports of one file come to.
#![allow(clippy::unwrap_used)]

mod story;
mod support;

use larchdb::State;
use story::Story;

#[track_caller]
fn assert_base(state: State, base: Option<&'static str>) {
    let State::Conflict(sides) = state else { panic!("{state:?} is no conflict") };
    assert_eq!(sides.base(), Some(&base.map(Into::into)));
}

#[test]
fn the_base_is_what_the_export_showed() {
    for (steps, sides, base) in [
        ("d export; d put B; d import C", "B|C", "A"),
        ("d export; d put B; d put D; v1 sync; v1 import C", "C|D", "A"),
        ("v1 put E; v1 export; v1 put B; v1 import C", "B|C", "E"),
        ("v1 export; d put -; v1 sync; v1 import C", "-|C", "A"),
        ("v1 export; d put B; v1 sync; v1 import -", "-|B", "A"),
        // Work on the other side does not bring the base forward, and nor does one more side.
        ("v1 export; d put B; v1 sync; d put D; v1 import C", "C|D", "A"),
        ("v1 export; d put B; v1 sync; v1 import C; v1 sync; v2 sync; v2 import D", "B|C|D", "A"),
    ] {
        assert_base(Story::whole(steps).ends_as(sides), Some(base));
    }
}

#[test]
fn a_van_shows_that_base_before_a_depot_has_the_import() {
    let mut story = Story::whole("v1 put E; v1 export; v1 put B; v1 import C");
    for steps in ["v1 shows B|C", "v1 commit; d other; v1 get"] {
        let van = story.then(steps).replica("v1");
        assert_base(support::home(&van).snapshot().unwrap().state(story::KEY).unwrap(), Some("E"));
    }
}

#[test]
fn a_side_that_parted_before_the_export_has_the_older_base() {
    let steps = "v1 put E; v1 sync; v1 export; d put B; v1 sync; v1 import C; v2 put D";
    assert_base(Story::whole(steps).ends_as("B|C|D"), Some("A"));
}

#[test]
fn a_long_base_is_kept_whole() {
    let long = "L".repeat(70_000).leak();
    assert_base(Story::tell(false, long, "d export; d put B; d import C").ends_as("B|C"), Some(long));
}

#[test]
fn an_edit_that_was_put_back_is_disputed_when_another_van_imports_it_unawares() {
    let corrections = ["v1 save A", "v1 commit; v1 save A", "v1 save D; v1 save A", "v1 put D; v1 put A"];
    for correction in corrections {
        for delivery in ["v1 sync; v2 import B", "v2 import B; v2 sync"] {
            let mut story = Story::whole(&format!("d export; v1 import B; {correction}; {delivery}"));
            story.ends_as("A|B");
            story.then("v2 resolve B").ends_as("B");
        }
    }
    Story::whole("d export; v1 import -; v1 save A; v2 import -").ends_as("-|A");
}

#[test]
fn by_field_that_holds_for_each_cell() {
    for (first, corrected, second, sides) in [
        ("Bx", "Ax", "Bx", "Ax|Bx"),
        ("By", "Ay", "By", "Ay|By"),
        ("Bx", "Ax", "By", "Ay|By"),
        ("Bx", "Ax", "Ay", "Ay"),
    ] {
        Story::by_field(&format!("d export; v1 import {first}; v1 save {corrected}; v2 import {second}"))
            .ends_as(sides);
    }
}

#[test]
fn such_a_put_back_conflicts_with_nobody_else() {
    let corrected = "d export; v1 import B; v1 save A";
    Story::whole(corrected).ends_as("A");
    Story::whole(&format!("{corrected}; v2 put B")).ends_as("B");
    Story::whole(&format!("{corrected}; v2 other; v2 export; v2 import B")).ends_as("B");
    Story::whole(&format!("{corrected}; v2 import B; v2 save A")).ends_as("A");
}

#[test]
fn an_import_that_was_undone_can_be_made_elsewhere() {
    for undoing in ["v1 undo", "v1 commit; v1 undo", "v1 save A; v1 undo; v1 shows B; v1 undo"] {
        Story::whole(&format!("d export; v1 import B; {undoing}; v1 shows A; v2 import B")).ends_as("B");
    }
}
