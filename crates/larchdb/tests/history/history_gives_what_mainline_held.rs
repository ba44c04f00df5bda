//! Where a write met others, its line in a key's history also has what mainline made of them.
#![allow(clippy::unwrap_used)]

use itertools::Itertools;
use larchdb::{KeyWrite, State};

use crate::story::{KEY, Story};
use crate::support::main_of;

/// A state in the words of a story.
fn words(state: &State) -> String {
    let values = match state {
        State::Settled(value) => vec![value.clone()],
        State::Conflict(sides) => sides.iter().map(|side| side.value.clone()).collect(),
    };
    let word = |text: &str| match text.split('"').collect_vec()[..] {
        [_, _, _, owner, _, _, _, used, _] => [&owner[..1], used].concat(),
        _ => text.into(),
    };
    values.iter().map(|it| it.as_ref().map_or("-".into(), |it| word(str::from_utf8(it).unwrap()))).join("|")
}

fn line(write: &KeyWrite) -> String {
    [&write.update.new].into_iter().chain(&write.merged).map(words).join(" as ")
}

/// The depot gives these lines, whole and a page at a time, and so does a van that asks it.
#[track_caller]
fn assert_history(story: &Story, lines: &[&str]) {
    let mainline = main_of(&story.fleet.depot);
    let writes = mainline.history(KEY).unwrap().writes;
    assert_eq!(writes.iter().map(line).collect_vec(), lines);
    for (newer, right) in writes.iter().zip(&lines[1..]) {
        assert_eq!(
            line(&mainline.writes(KEY, Some(newer.entry.id)).unwrap().next().unwrap().unwrap()),
            *right
        );
    }
    let asked = story.replica("v1").writes_from(&story.fleet.served.address, KEY).unwrap();
    assert_eq!(asked.map(|write| line(&write.unwrap())).collect_vec(), lines);
}

#[test]
fn fields_that_merged() {
    let mut story = Story::by_field("v1 put Bx; v2 put Ay; v1 sync; v2 sync");
    assert_history(&story, &["Ay as By", "Bx", "Ax"]);
    assert_eq!(line(&main_of(&story.replica("v2")).history(KEY).unwrap().writes[0]), "Ay as By");
    story.then("v1 put Cx; v1 sync; d put Dz");
    assert_history(&story, &["Dz", "Cx as Cy", "Ay as By", "Bx", "Ax"]);
}

#[test]
fn writes_that_became_sides() {
    let mut story = Story::whole("v1 put C; v2 put B; v3 put -; v1 sync; v2 sync; v3 sync");
    assert_history(&story, &["- as -|B|C", "B as B|C", "C", "A"]);
    assert_history(story.then("d resolve D"), &["D", "- as -|B|C", "B as B|C", "C", "A"]);
}

#[test]
fn writes_that_mainline_took_together() {
    let story = Story::by_field("v1 put Bx; v1 sync; v2 put Ay; v2 put Az; v2 send; d put Cz");
    assert_history(&story, &["Cz", "Az as Bz", "Ay", "Bx", "Ax"]);
}

#[test]
fn a_record_that_is_too_large_for_a_page() {
    let large = format!(r#"{{"owner":"{}","use":"x"}}"#, "B".repeat(5 << 20));
    let story = Story::by_field(&format!("v1 put {large}; v2 put Ay; v1 sync; v2 sync"));
    assert_history(&story, &["Ay as By", "Bx", "Ax"]);
}

#[test]
fn a_merge_that_is_too_deep_to_work_out_is_provisional() {
    let early = (0..128).map(|turn| ["d put Cx", "d put Ax"][turn % 2]).join("; ");
    let story = Story::by_field(&format!(
        "{early}; v1 sync; v2 sync; v1 put Bx; v2 put Ay; v1 sync; v2 sync; d put Dz"
    ));
    let writes = main_of(&story.fleet.depot).history(KEY).unwrap().writes;
    let newest = writes.iter().take(3).map(|write| (line(write), write.is_provisional)).collect_vec();
    assert_eq!(newest, [("Dz".into(), false), ("Ay".into(), true), ("Bx".into(), false)]);
}
