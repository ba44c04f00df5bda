//! What a conflict says when an imported edit is one of its sides.
#![allow(clippy::unwrap_used)]

use crate::story;
use crate::support;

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
