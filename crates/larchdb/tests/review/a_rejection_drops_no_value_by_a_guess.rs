//! Good work that looks like part of a slip goes only if the operator names it.
#![allow(clippy::unwrap_used)]

use itertools::Itertools;
use larchdb::{CommitId, Edit, KeyRange, PolicyChange, Rejecting, Replica};

use crate::review::a_decision_takes_back_just_what_was_meant::{
    commit, held, holding, reject, reject_saves, send, wary_fleet, with_policy,
};
use crate::review::a_slip_waits_for_an_operator::{delete, edit, van_with_a_calendar, yard};
use crate::support::*;

fn over_forty_edits() -> PolicyChange {
    PolicyChange { edits: Some(40), ..PolicyChange::default() }
}

fn count(depot: &Replica, value: &str) -> usize {
    states(&main_of(depot)).into_values().flatten().flatten().filter(|it| it == value).count()
}

#[test]
fn an_edit_of_the_very_next_key_and_a_second_large_save() {
    for is_large in [false, true] {
        let fleet = with_policy(over_forty_edits());
        let (van, _) = van_with_a_calendar(&fleet);
        let (slip, good) = if is_large { ("0", 50..100) } else { ("0-49", 50..51) };
        (0..50).step_by(good.len()).for_each(|n| edit(&van, n..n + good.len(), "blank"));
        edit(&van, good.clone(), "good");
        let (id, review) = (commit(&van), fleet.depot.review());
        send(&van, &fleet.depot);
        let refusal = review.reject(id, KeyRange::ALL, "").unwrap_err().to_string();
        assert!(refusal.contains("nothing is rejected"), "{refusal}");
        assert_eq!(fleet.depot.status().unwrap().inbox.len(), 1);

        review.reject_some(id, &Rejecting { saves: slip.parse().ok(), ..Rejecting::default() }).unwrap();
        fleet.depot.accept(&[id]).unwrap();
        assert_eq!(["blank", "good"].map(|it| count(&fleet.depot, it)), [0, good.len()]);
    }
}

#[test]
fn new_keys_that_match_the_deletions_in_number() {
    let (fleet, van, _) = wary_fleet();
    home(&van).save((0..50).flat_map(|n| [Edit::delete(key(n)), Edit::put(key(500 + n), "good")])).unwrap();
    let slip = commit(&van);
    send(&van, &fleet.depot);
    assert_eq!(reject(&fleet.depot).may_have_copies, [slip]);
    fleet.depot.accept(&[slip]).unwrap();
    assert_eq!((main_of(&fleet.depot).len(), count(&fleet.depot, "good")), (150, 50));
}

/// An overwrite, more deletions, two more overwrites and a good edit, which are all held.
fn a_bad_day(policy: PolicyChange) -> (Fleet, Vec<CommitId>) {
    let fleet = with_policy(policy);
    let (van, _) = van_with_a_calendar(&fleet);
    let days_work = [
        (0..50, Some("blank")),
        (50..55, None),
        (60..62, Some("blank")),
        (62..64, Some("blank")),
        (90..91, Some("good")),
    ];
    let commits = days_work.map(|(keys, value)| {
        match value {
            Some(value) => edit(&van, keys, value),
            None => delete(&van, keys),
        }
        commit(&van)
    });
    send(&van, &fleet.depot);
    assert_eq!(held(&fleet.depot), commits);
    (fleet, commits.into())
}

#[test]
fn later_commits_lose_nothing_unless_they_are_named() {
    for policy in [over_forty_edits(), holding("van")] {
        let (fleet, commits) = a_bad_day(policy);
        let rejected = reject_saves(&fleet.depot, "0").divisions.iter().map(|it| it.commit).collect_vec();
        assert_eq!((&rejected[..], &held(&fleet.depot)[..]), commits.split_at(1));
        let rejected = reject(&fleet.depot).divisions.iter().map(|it| it.commit).collect_vec();
        assert_eq!((&rejected[..], &held(&fleet.depot)[..]), commits[1..].split_at(1));

        let run = Rejecting { through: Some(commits[3]), ..Rejecting::default() };
        assert_eq!(fleet.depot.review().reject_some(commits[2], &run).unwrap().commits, 2);
        assert_eq!(fleet.depot.accept(&commits[4..]).unwrap().main.len(), 100);
        assert_eq!(["blank", "good"].map(|it| count(&fleet.depot, it)), [0, 1]);
    }
}

#[test]
fn the_command_takes_a_run_whose_first_commit_is_narrowed() {
    let (scratch, _server, sync) = yard();
    scratch.ok("policy --hold-member van");
    scratch.ok("-C van put a1 good");
    let ids = ["a2", "a3", "b1"].map(|key| {
        scratch.ok(&format!("-C van put {key} blank"));
        scratch.ok("-C van commit")
    });
    scratch.fails(11, &sync, "held for review");
    scratch.fails(4, &format!("reject {}..{}", ids[1], ids[0]), "does not lead from");
    let done = &scratch.json(&format!("reject {}..{} --saves 1", ids[0], ids[1]))[0];
    assert_eq!([&done["commits"], &done["withdrawn"]], [2, 2]);
    scratch.ok(&format!("accept {}..{}", ids[0], ids[2]));
    let found = ["a1", "a2", "a3", "b1"].map(|key| scratch.ok(&format!("get {key}")));
    assert_eq!(found.each_ref().map(|it| it.contains("Ines")), [false, true, true, false], "{found:?}");
}
