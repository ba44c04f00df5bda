//! With merging by field, the rules apply to each field that a write changes.
#![allow(clippy::unwrap_used)]

use crate::story;

use story::Story;

#[test]
fn each_side_of_a_conflict_carries_the_undisputed_fields() {
    Story::by_field("v1 put Bx; v2 put Cx; v3 put Ay").ends_as("By|Cy");
}

#[test]
fn a_revert_takes_back_only_its_own_fields() {
    Story::by_field("d put Bx as wrong; d put By; d revert wrong").ends_as("Ay");
    Story::by_field("v1 put Bx as wrong; v2 put Ay; v1 sync; v2 sync; v1 sync; v1 shows By")
        .then("v1 revert wrong; v1 shows Ay")
        .ends_as("Ay");
}

#[test]
fn a_van_merges_fields_under_its_pending_commits() {
    let (start, owner) = (r#"{"owner":"A","use":"x","area":1}"#, r#"{"owner":"B","use":"x","area":1}"#);
    let (used, both) = (start.replace('x', "y"), owner.replace('x', "y"));
    let all = both.replace('1', "2");
    let steps = format!("v2 put {used}; v2 sync; v1 put {owner}; v1 get; v1 shows {both}; v1 put {all}");
    Story::tell(true, start, &steps).ends_as(&all);
}

#[test]
fn a_withdrawn_creation_stays_while_an_edit_to_it_stands() {
    let mut story = Story::tell(true, "-", "d put Ax as made; d put Bx as edit; d revert made");
    story.ends_as("Bx");
    story.then("d revert edit").ends_as("-");
}

#[test]
fn a_deletion_disputes_every_field() {
    Story::by_field("v1 put -; v2 put Bx; v3 put Ay").ends_as("-|By");
    Story::tell(true, "-", "v1 put Ax; v2 put Ay").ends_as("Ax|Ay");
}

#[test]
fn a_joined_side_stays_whole() {
    Story::by_field("v1 put Dx as old; v1 put Bx; v1 sync; v1 pick old; d put By").ends_as("By|Dx");
}

#[test]
fn a_write_after_the_setting_is_switched_off_replaces_a_merged_value() {
    let mut story = Story::by_field("v2 put Ay; v2 sync; v1 put Bx; v1 get; v1 shows By");
    story.fleet.depot.set_merges_fields(false).unwrap();
    story.then("v1 get");
    assert!(!story.replica("v1").merges_fields().unwrap());
    story.then("v1 put Cy").ends_as("Cy");

    let mut story = Story::by_field("v1 put Bx; v2 put Ay; v1 sync; v2 sync; d shows By");
    story.fleet.depot.set_merges_fields(false).unwrap();
    story.then("d put Cy as whole").ends_as("Cy");
    story.then("d revert whole").ends_as("By");
}

#[test]
fn a_value_that_is_no_object_replaces_every_field() {
    Story::by_field("v2 put Ay; v2 sync; v1 put Bx; v1 get; v1 put text").ends_as("text");
    Story::by_field("v1 put text; v2 put Bx; v3 put Ay").ends_as("text|By");
}

#[test]
fn nested_objects_follow_the_same_rules() {
    let lot = |owner: &str, land: &str| format!(r#"{{"owner":"{owner}"{land}}}"#);
    let land = |area: u8, used: &str| format!(r#","land":{{"area":{area},"use":"{used}"}}"#);
    let (start, bare) = (lot("A", &land(1, "x")), lot("A", ""));
    let (area, used, owner) = (lot("A", &land(2, "x")), lot("A", &land(1, "y")), lot("B", &land(1, "x")));

    Story::tell(true, &start, &format!("v1 put {area}; v2 put {used}; v3 put {owner}"))
        .ends_as(&lot("B", &land(2, "y")));
    Story::tell(true, &start, &format!("v1 put {bare}; v2 put {used}; v3 put {owner}")).ends_as(&format!(
        "{}|{}",
        lot("B", &land(1, "y")),
        lot("B", "")
    ));
    Story::tell(true, &bare, &format!("d put {start} as added; d put {used}; d revert added")).ends_as(&used);
}

#[test]
fn a_change_of_order_alone_is_kept() {
    let turned = r#"{"use":"x","owner":"B"}"#;
    Story::by_field(&format!("v1 put Bx; v1 put {turned}")).ends_as(turned);
}

#[test]
fn a_withdrawn_creation_does_not_come_back_from_under_whole_writes() {
    let mut story = Story::tell(false, "-", "d put Ax as made; d put Ay; d put Az; v1 get");
    story.fleet.depot.set_merges_fields(true).unwrap();
    story.then("v1 get; d revert made; v1 put Aw").ends_as("Aw");
}

#[test]
fn a_pending_revert_hides_no_edit_when_another_plain_value_arrives() {
    for (first, last) in [("-", "text"), ("text", "-"), ("text", "other")] {
        let edits = format!("d put {first} as wrong; d put Ay; v1 get; v1 revert wrong; v1 put Ax");
        let sides = if last == "-" { "-|Ax".into() } else { format!("{last}|Ax") };
        Story::by_field(&format!("{edits}; d put {last}; v1 get; v1 shows {sides}")).ends_as(&sides);
    }
}

#[test]
fn a_pending_revert_hides_no_edit_inside_a_nested_object() {
    let lot = |land: &str| format!(r#"{{"owner":"A","land":{land}}}"#);
    let used = |used: &str| lot(&format!(r#"{{"area":1,"use":"{used}"}}"#));
    let (x, y, z, none, sold) = (used("x"), used("y"), used("z"), lot("null"), lot("false"));

    let edits = format!("d put {x} as added; d put {y}; v1 get; v1 put {z}; v1 revert added");
    Story::tell(true, &none, &format!("{edits}; v1 shows {z}")).ends_as(&z);

    let edits = format!("d put {none} as wrong; d put {y}; v1 get; v1 revert wrong; v1 put {x}");
    Story::tell(true, &x, &format!("{edits}; d put {sold}; v1 get; v1 shows {sold}|{x}"))
        .ends_as(&format!("{sold}|{x}"));
}

#[test]
fn a_nested_object_replaces_an_older_one_only_by_way_of_the_texts_that_it_was_shown() {
    let lot = |land: &str| format!(r#"{{"owner":"A","land":{land}}}"#);
    let [x, y, none, sold] = [r#"{"use":"x"}"#, r#"{"use":"y"}"#, "null", "false"].map(lot);

    let edits = format!("d put {x}; d put {none} as wrong; d put {sold}; d put {y}");
    Story::tell(true, &sold, &format!("{edits}; d revert wrong")).ends_as(&y);

    // The van takes the depot's `null` for its own, which it has reverted, and so shows `false`.
    let hidden =
        format!("v1 put {none} as own; d put {x}; v1 sync; v1 revert own; d resolve {none} as wrong");
    let edits = format!("{hidden}; v1 get; v1 shows {sold}; v1 put {y}");
    Story::tell(true, &sold, &format!("{edits}; d revert wrong")).ends_as(&format!("{x}|{y}"));
}

/// Whether a withdrawn creation stays depends on every later edit. Asking each about those before it took a frame of
/// the stack for each.
#[test]
fn thousands_of_edits_after_a_withdrawn_creation_merge() {
    let mut story = Story::tell(true, "-", "v1 put Ax; v1 undo");
    for reading in 1..=3000 {
        story.then(&format!(r#"v1 put {{"reading":{reading}}}"#));
    }
    story.ends_as(r#"{"reading":3000}"#);
}

#[test]
fn beside_a_deletion_a_record_has_the_corrections_that_it_deleted() {
    let mut story = Story::by_field("v2 put Ay; v1 put Bx as correction; v1 sync; d put -");
    story.ends_as("-|By");
    story.then("d revert correction").ends_as("-|Ay");
}

#[test]
fn beside_a_resolved_pick_one_side_has_all_the_other_edits() {
    let record = |owner, used, zone| format!(r#"{{"owner":{owner},"use":{used},"zone":{zone}}}"#);
    let (sold, edits) = (record(1, 0, 0), format!("v1 put {}; v2 put {}", record(0, 1, 0), record(0, 0, 1)));
    let steps =
        format!("{edits}; d put {sold} as sale; d revert sale; d put {}; d pick sale", record(2, 0, 0));
    let story = Story::tell(true, &record(0, 0, 0), &steps);
    story.fleet.depot.branch("main").unwrap().resolving().put(story::KEY, &sold).unwrap();
    story.ends_as(&format!("{sold}|{}", record(1, 1, 1)));
}

#[test]
fn beside_a_deletion_a_record_borrows_no_field_from_a_joined_side() {
    Story::by_field("v1 put Cx as old; v1 put Bx; v1 sync; v1 put By; d put -; v1 pick old")
        .ends_as("-|By|Cx");
}

#[test]
fn a_record_of_over_100_000_fields_merges_whole() {
    for (inner, conflicts) in [(99_999, 0), (100_000, 1)] {
        let record = |edited: usize| {
            let members = Vec::from_iter((0..inner).map(|at| format!(r#""{at}":{}"#, at == edited)));
            format!(r#"{{"heights":{{{}}}}}"#, members.join(","))
        };
        let depot = &crate::support::Fleet::with_keys(1).depot;
        depot.set_merges_fields(true).unwrap();
        let main = depot.branch("main").unwrap();
        main.put("grid", record(0)).unwrap();
        depot.integrate().unwrap();
        depot.create_branch("trial", "main").unwrap().put("grid", record(1)).unwrap();
        main.put("grid", record(2)).unwrap();
        main.merge("trial").unwrap();
        let merged = depot.integrate().unwrap().main;
        assert_eq!(merged.find_conflicts(&Default::default()).count(), conflicts);
    }
}

#[test]
fn text_in_braces_that_is_no_json_is_compared_by_its_bytes() {
    Story::tell(true, "{farm}", "v1 put {farm,pond}; v1 put {wood}").ends_as("{wood}");
    let reverted = "v1 put {wood} as slip; v1 sync; d revert slip; v2 sync; v2 put {pond}; v2 sync";
    Story::tell(true, "{farm}", reverted).then("d pick slip").ends_as("{pond}|{wood}");
}

#[test]
fn a_record_with_a_type_and_coordinates_need_not_be_a_geometry() {
    let well =
        |owner, depth| format!(r#"{{"type":"well","coordinates":[1,2],"owner":"{owner}","depth":{depth}}}"#);
    let (start, sold, deepened, both) = (well("A", 1), well("B", 1), well("A", 2), well("B", 2));
    Story::tell(true, &start, &format!("v1 put {sold}; v2 put {deepened}")).ends_as(&both);
    Story::tell(true, &start, &format!("d put {sold} as slip; d put {both}; d revert slip"))
        .ends_as(&deepened);
}

#[test]
#[should_panic(expected = "mainline")]
fn an_unchanged_save_of_a_provisional_record_disputes_no_other_field() {
    Story::by_field("d put Bx as slip; v1 sync; v1 revert slip; v1 put Ax; v2 put Ay").ends_as("Ay");
}

#[test]
#[should_panic(expected = "mainline")]
fn nor_does_a_cherry_pick_that_was_resolved() {
    let picked = "d put Bx as sale; d revert sale; d put Cx; d pick sale; d resolve Bx";
    Story::by_field(&format!("{picked}; v1 put Ay")).ends_as("By");
}
