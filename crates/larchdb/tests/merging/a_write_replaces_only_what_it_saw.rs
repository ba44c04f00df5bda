//! A write replaces what its branch showed, and every other write stays as a side.
#![allow(clippy::unwrap_used)]

use crate::story;
use crate::support;

use larchdb::State;
use story::Story;

#[test]
fn a_side_that_the_van_could_not_see_survives_its_next_write() {
    // The office deletes the key and restores it, which the van cannot tell from no change.
    Story::whole("v1 put B; d put -; d put A; v1 get; v1 shows B; v1 put C").ends_as("A|C");
}

#[test]
fn a_write_after_opposite_resolutions_keeps_the_other_one() {
    Story::whole(
        "v1 put B; v2 put C; v1 sync; v2 sync; v1 sync; v1 resolve C; v2 resolve B; v2 sync; v1 get",
    )
    .then("v1 shows C; v1 resolve D")
    .ends_as("B|D");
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

#[test]
fn a_conflict_has_its_base_and_its_sides_name_their_commits() {
    let mut story = Story::whole("v1 put B; v1 sync; v1 put C as one; v2 put D; v2 put E as two");
    let State::Conflict(sides) = story.ends_as("C|E") else { panic!("no conflict") };
    assert_eq!(sides.base(), Some(&Some("A".into())));
    for (side, (author, commit)) in sides.iter().zip([("v1", "one"), ("v2", "two")]) {
        assert_eq!(
            (&side.authors, &side.commits),
            (&vec![author.into()], &vec![story.commits[commit].clone()])
        );
    }

    // The name is enough to take a side back.
    story.commits.insert("side".into(), sides[1].commits[0].clone());
    story.then("d revert side").ends_as("C|D");
}

#[test]
fn a_base_can_be_a_side_too_or_absent_or_long() {
    let base = |start: &str, steps: &str, sides: &str| match Story::tell(false, start, steps).ends_as(sides) {
        State::Conflict(sides) => (sides.base().cloned(), sides.iter().all(|side| side.commits.len() == 1)),
        settled => panic!("{settled:?}"),
    };
    let long = "L".repeat(5000);
    assert_eq!(base("-", "v1 put B; v2 put C", "B|C"), (Some(None), true));
    assert_eq!(base(&long, "v1 put B; v2 put C", "B|C"), (Some(Some(long.clone().into())), true));
    let picked = format!("d put B as old; d put {long}; d pick old");
    assert_eq!(base("A", &picked, &format!("B|{long}")), (Some(Some(long.into())), true));
}

#[test]
fn a_join_does_not_fold_into_the_save_before_it() {
    let mut story = Story::whole("v1 put B as first; v1 sync");
    support::home(&story.replica("v1")).put("k", "C").unwrap();
    story.then("v1 pick first; v1 shows B|C; d put D").ends_as("B|C|D");
}

#[test]
fn a_join_that_restores_earlier_sides_is_no_put_back() {
    Story::whole(
        "v1 put B as first; v2 put C; v2 sync; v1 get; v1 resolve D; v1 put C; v1 pick first; d put E",
    )
    .ends_as("B|C|E");
}

#[test]
fn a_commit_that_turns_up_after_its_write_off_stays_replaced() {
    let mut story = Story::whole("v1 get");
    let (van, depot) = (story.replica("v1"), story.replica("d"));
    let other = story.fleet.join("other", larchdb::Role::Depot);
    let served = support::serve(&other, &[]);
    story.then("v1 put B");
    let lost = support::home(&van).snapshot().unwrap().log().unwrap().next().unwrap().unwrap().id;
    van.sync(&served.address).unwrap();
    story.then("v1 put -; v1 send");
    depot.write_off(&[lost]).unwrap();
    story.then("d shows -; d put A");

    story.fleet.sync(&other);
    assert!(support::main_of(&depot).log().unwrap().any(|entry| entry.unwrap().id == lost));
    story.ends_as("A");
}

#[test]
fn every_read_of_a_conflict_gives_whole_commit_ids() {
    let fleet = support::Fleet::with_keys(1);
    let before = support::main_of(&fleet.depot);
    let ids = ["a", "b"].map(|name| fleet.van(name)).map(|van| {
        let id = support::commit_edit(&support::home(&van), larchdb::Edit::put("k", van.name().to_owned()));
        fleet.sync(&van);
        id.to_string()
    });
    let after = support::main_of(&fleet.depot);
    let resolution =
        support::commit_edit(&support::home(&fleet.depot).resolving(), larchdb::Edit::put("k", "c"));
    let (shown, all) = (fleet.depot.show(&resolution.to_string()).unwrap(), || larchdb::KeyRange::ALL);
    let compared = larchdb::Comparison { old: before.clone(), new: after.clone() };
    for state in [
        after.state("k").unwrap(),
        State::Conflict(after.conflicts(all()).next().unwrap().unwrap().sides),
        before.diff(&after, all()).next().unwrap().unwrap().new,
        compared.updates(all()).next().unwrap().unwrap().new,
        shown.updates(all()).unwrap().next().unwrap().unwrap().old,
        support::main_of(&fleet.depot).history("k").unwrap().writes.remove(0).update.old,
    ] {
        let State::Conflict(sides) = state else { panic!("no conflict") };
        assert_eq!(Vec::from_iter(sides.into_iter().flat_map(|side| side.commits)), ids);
    }
}
