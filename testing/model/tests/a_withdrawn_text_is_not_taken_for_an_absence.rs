//! A plain text and a deletion both lack a record's fields. That must not make a write over one build on the other.

use larch_model::{History, play};

#[track_caller]
fn ends(end: &str, history: &str) {
    let played = play(&history.parse::<History>().expect("it is well formed"), true);
    assert_eq!((played.violation, played.end["j"].to_string()), (None, end.into()), "{history}");
}

#[test]
fn a_record_made_after_an_undo_does_not_build_on_the_undone_text() {
    ends("Axp", "fields; v2 set j T; v2 commit; v2 twin; v2+ undo; v2+ set j ..p; v2 undo");
    let twice = "fields; v2 set j T; v2 commit; v2 set j U; v2 commit; v2 twin; v2+ undo; v2+ undo";
    ends("Axp", &format!("{twice}; v2+ set j ..p; v2 undo; v2 undo"));
}

#[test]
fn nor_on_an_undone_deletion_of_a_text() {
    let deleted = "fields; d1 set j T; v2 sync d1; v2 set j -; v2 commit; v2 twin";
    ends("Axp", &format!("{deleted}; v2+ undo; v2+ set j ..p; v2 undo"));
}

#[test]
fn a_record_made_over_the_text_itself_does() {
    ends("-|Axp", "fields; v2 set j T; v2 commit; v2 twin; v2+ set j ..p; v2 undo");
}
