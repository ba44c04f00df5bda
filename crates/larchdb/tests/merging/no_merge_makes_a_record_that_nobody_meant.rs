//! Merging by field, where cutting a record up or taking a write at its word would mix values that do not belong together.
#![allow(clippy::unwrap_used)]

use crate::story;
use crate::support;

use larchdb::bundle::Scope;
use larchdb::{CommitId, MAX_VALUE, Replica, Role, State};
use story::{KEY, Story};
use support::{home, main_of};

fn sides(replica: &Replica) -> Vec<String> {
    let text = |value: Option<larchdb::Bytes>| String::from_utf8(value.unwrap().into()).unwrap();
    match main_of(replica).state(KEY).unwrap() {
        State::Settled(value) => vec![text(value)],
        State::Conflict(sides) => sides.into_iter().map(|side| text(side.value)).collect(),
    }
}

fn carry(from: &Replica, to: &Replica) {
    let mut bundle = Vec::new();
    from.write_bundle(&Scope::Commits, &mut bundle).unwrap();
    to.apply_bundle(&bundle[..]).unwrap();
    to.integrate().unwrap();
}

/// The depot that is returned has heard nothing since `start`.
fn with_a_second_depot(start: &str) -> (Story, Replica) {
    let story = Story::tell(true, start, "v1 sync; v2 sync");
    let second = story.fleet.join("depot-2", Role::Depot);
    story.fleet.sync(&second);
    (story, second)
}

fn write_off(story: &Story, depot: &Replica, names: &[&str]) {
    let id = |name: &&str| story.fleet.depot.show(&story.commits[*name]).unwrap().entry.id;
    depot.write_off(&names.iter().map(id).collect::<Vec<CommitId>>()).unwrap();
}

#[test]
fn a_written_off_field_that_an_edit_carried_is_disputed_until_its_commit_turns_up() {
    let (mut story, second) = with_a_second_depot("Ax");
    story.then("d put Tx as lost; v1 sync; v1 put Ty");
    carry(&story.replica("v1"), &second);
    write_off(&story, &second, &["lost"]);
    assert_eq!(sides(&second), [r#"{"owner":"A","use":"y"}"#, r#"{"owner":"T","use":"y"}"#]);

    story.fleet.sync(&second);
    second.integrate().unwrap();
    assert_eq!(sides(&second), [r#"{"owner":"T","use":"y"}"#]);
}

#[test]
fn a_write_off_of_other_keys_leaves_edits_to_merge() {
    let (mut story, second) = with_a_second_depot("Ax");
    let main = home(&story.fleet.depot);
    main.put("other", "lost").unwrap();
    story.commits.insert("lost".into(), main.commit("").unwrap().unwrap().short());
    story.then("d shows Ax; v1 sync; v2 sync; v1 put Bx; v2 put Ay");
    ["v1", "v2"].into_iter().for_each(|van| carry(&story.replica(van), &second));
    write_off(&story, &second, &["lost"]);
    assert_eq!(sides(&second), [r#"{"owner":"B","use":"y"}"#]);
}

#[test]
fn a_revert_after_a_write_off_does_not_mix_a_deleted_record_with_its_successor() {
    let (mut story, second) = with_a_second_depot("Ao");
    story.then("d put - as deletion; d put An as creation; v1 sync; v1 put Bn");
    carry(&story.replica("v1"), &second);
    write_off(&story, &second, &["deletion", "creation"]);
    story.then("v1 revert creation; v1 shows Bn");
    carry(&story.replica("v1"), &second);
    assert_eq!(sides(&second), [r#"{"owner":"B","use":"n"}"#, r#"{"owner":"B","use":"o"}"#]);
}

#[test]
fn a_geometry_is_never_cut() {
    for (name, newer) in itertools::iproduct!(["plan", "geometry"], ["v1", "v2"]) {
        let feature = |kind, points, lot| {
            format!(r#"{{"{name}":{{"coordinates":{points},"type":"{kind}"}},"zone":{lot}}}"#)
        };
        let (split, moved) =
            (|lot| feature("MultiPoint", "[[0,0],[1,1]]", lot), |lot| feature("Point", "[0,2]", lot));
        // Commits of one height sort by their hashes, which are random, so one van's is made higher.
        let rezoned = feature("Point", "[0,0]", 8);
        let edits = format!("{newer} other; v1 put {}; v2 put {}; v3 put {rezoned}", split(7), moved(7));
        // A new outline of the record itself also disputes the other field, whose side takes the newer outline.
        let sides = match (name, newer) {
            ("plan", _) => vec![moved(8), split(8)],
            (_, "v1") => vec![moved(7), split(7), split(8)],
            _ => vec![moved(7), moved(8), split(7)],
        };
        Story::tell(true, &feature("Point", "[0,0]", 7), &edits).ends_as(&sides.join("|"));
    }
}

#[test]
fn a_record_too_large_to_merge_has_its_latest_writes_as_sides() {
    let record = |a: &str, b: &str, c| format!(r#"{{"a":"{a}","b":"{b}","c":"{c}"}}"#);
    let half = "x".repeat(MAX_VALUE / 2);
    let story = Story::tell(true, &record("z", "z", "old"), "v1 sync; v2 sync; v3 sync");
    let written = [record(&half, "z", "old"), record("z", &half, "old"), record("z", "z", "new")];
    for (van, value) in story.vans.values().zip(&written) {
        home(van).put(KEY, value).unwrap();
        carry(van, &story.fleet.depot);
    }
    assert!(sides(&story.fleet.depot) == written);
}

#[test]
fn a_record_that_is_saved_over_a_guess_arrives_with_its_guessed_fields() {
    let reverted = "v1 sync; v1 revert mine; v1 shows Ax; v1 put Ay";
    Story::by_field(&format!("v1 put Bx as mine; {reverted}")).ends_as("Ay");
    Story::by_field(&format!("v1 put Bx as mine; v2 put Bx; v2 sync; {reverted}")).ends_as("Ay|By");
}

#[test]
fn a_save_over_a_guess_leaves_the_fields_that_were_no_guess_to_merge() {
    let mended = "v1 put Tx; v1 send; v1 put Ax; v1 get";
    Story::by_field(&format!("{mended}; v1 put Bx; v2 put Ay; v2 send")).ends_as("By");

    let record = |a, b, c| format!(r#"{{"in":{{"a":{a},"b":{b},"c":{c}}}}}"#);
    let (start, slip, edit, other) = (record(0, 0, 0), record(9, 0, 0), record(0, 1, 0), record(0, 0, 2));
    let steps =
        format!("v1 put {slip}; v1 send; v1 put {start}; v1 get; v1 put {edit}; v2 put {other}; v2 send");
    Story::tell(true, &start, &steps).ends_as(&record(0, 1, 2));
}

#[test]
fn a_van_shows_the_earlier_save_that_it_put_a_side_back_to() {
    let disputed = "v1 put B; v1 put C; v1 send; v2 put Z; v2 sync";
    Story::whole(&format!("{disputed}; v1 put B; v1 get; v1 shows B|Z")).ends_as("B|Z");
}

#[test]
fn no_side_has_a_value_that_was_replaced() {
    Story::by_field("v1 put Bx; v1 put By; v2 put Cw").ends_as("By|Cw");
    // Each of these crews is a party to one dispute, and found the other field as it was before both.
    let story = Story::by_field("v1 put Bx; v2 put Cx; v3 put Ay; d put Az; v1 sync; v2 sync; v3 sync");
    let text = sides(&story.fleet.depot).concat();
    assert_eq!(
        ["A", "B", "C", "x", "y", "z"].map(|it| text.contains(it)),
        [false, true, true, false, true, true]
    );
}
