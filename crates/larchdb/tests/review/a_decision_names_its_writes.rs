//! A rejection or revert names a set of writes, and each key ends with its last write that no decision names.
#![allow(clippy::unwrap_used)]

use itertools::Itertools;
use larchdb::{CommitId, Edit, KeyRange, PolicyChange, Rejected, Rejecting, Replica, Reverting, Role};

use crate::review::a_decision_takes_back_just_what_was_meant::{
    commit, held, holding, range, reject, reject_saves, send, wary_fleet, with_policy,
};
use crate::review::a_slip_waits_for_an_operator::{delete, edit, van_with_a_calendar, yard};
use crate::support::*;

/// It holds over 40 deletions, or 40 edits.
pub fn strict_fleet() -> (Fleet, Replica) {
    let fleet = with_policy(PolicyChange { deletes: Some(40), edits: Some(40), ..PolicyChange::default() });
    let (van, _) = van_with_a_calendar(&fleet);
    (fleet, van)
}

fn sides(replica: &Replica, number: usize) -> Vec<String> {
    let found = states(&main_of(replica)).remove(key(number).as_bytes()).unwrap_or_default();
    found.into_iter().flatten().map(|it| String::from_utf8(it.into()).unwrap()).collect()
}

fn count(depot: &Replica, value: &str) -> usize {
    states(&main_of(depot)).into_values().flatten().flatten().filter(|it| it == value).count()
}

fn saves(span: &str) -> Rejecting {
    Rejecting { saves: Some(span.parse().unwrap()), ..Rejecting::default() }
}

fn decide(depot: &Replica, commit: CommitId, which: Rejecting) -> Rejected {
    depot.review().reject_some(commit, &which).unwrap()
}

fn of_commit(id: CommitId) -> Reverting {
    Reverting { commit: Some(id.short()), ..Reverting::default() }
}

#[test]
fn the_good_rows_of_a_wrong_import_can_be_spared() {
    let (fleet, van) = strict_fleet();
    home(&van).save((0..60).map(|n| Edit::put(key(n), if n % 20 == 7 { "good" } else { "wrong" }))).unwrap();
    delete(&van, 99..100);
    let slip = fleet.sync(&van).held[0].commit;
    let refusal = fleet.depot.review().reject(slip, KeyRange::ALL, "").unwrap_err().to_string();
    assert!(refusal.contains("--saves 0") && refusal.contains("--except"), "{refusal}");
    let except = [7, 27, 47].map(|n| key(n).into()).into();
    assert_eq!(decide(&fleet.depot, slip, Rejecting { except, ..saves("0") }).keys, 57);
    fleet.depot.accept(&[slip]).unwrap();
    assert_eq!(
        (["good", "wrong"].map(|it| count(&fleet.depot, it)), main_of(&fleet.depot).len()),
        ([3, 0], 99)
    );
}

#[test]
fn a_plain_rejection_drops_no_value_whatever_the_hold_is_for_and_however_often_it_is_run() {
    let (fleet, van, _) = wary_fleet();
    edit(&van, 200..260, "value 1");
    delete(&van, 0..50);
    let first = commit(&van);
    edit(&van, 0..3, "surveyed");
    delete(&van, 50..100);
    let second = commit(&van);
    send(&van, &fleet.depot);
    fleet.depot.review().set_policy(holding("van")).unwrap();
    let rejections =
        [first, second, first, second].map(|id| fleet.depot.review().reject(id, KeyRange::ALL, ""));
    assert_eq!(rejections.map(|it| it.unwrap().keys), [50, 50, 0, 0]);
    fleet.depot.accept(&[first, second]).unwrap();
    assert_eq!((main_of(&fleet.depot).len(), count(&fleet.depot, "surveyed")), (160, 3));
}

#[test]
fn no_save_returns_that_any_depot_has_rejected() {
    for (spans, is_apart) in [["0", "2"], ["2", "0"]].into_iter().cartesian_product([false, true]) {
        let (fleet, van) = strict_fleet();
        let second = fleet.join("depot-2", Role::Depot);
        edit(&van, 0..50, "wrong");
        edit(&van, 30..31, "good");
        edit(&van, 25..75, "wrong again");
        let slip = fleet.sync(&van).held[0].commit;
        fleet.sync(&second);
        for (depot, span) in
            [&fleet.depot, if is_apart { &second } else { &fleet.depot }].into_iter().zip(spans)
        {
            decide(depot, slip, saves(span));
            if is_apart {
                depot.accept(&[slip]).unwrap();
            }
        }
        fleet.depot.accept(&held(&fleet.depot)).unwrap();
        fleet.sync(&second);
        for depot in [&fleet.depot, &second] {
            assert_eq!(["wrong", "wrong again", "good"].map(|it| count(depot, it)), [0, 0, 1], "{spans:?}");
        }
    }
}

#[test]
fn review_judges_what_a_rejection_leaves() {
    for case in ["a wipe beneath", "a join beside", "new keys of the same save"] {
        let (fleet, van) = strict_fleet();
        let mut which = saves("1");
        match case {
            "a wipe beneath" => delete(&van, 0..50),
            "a join beside" => drop(home(&van).supersede((0..50).map(key), [("joined", "all")]).unwrap()),
            _ => (edit(&van, 99..100, "good"), which.range = range(0..100)).0,
        }
        match case {
            "a wipe beneath" => edit(&van, 0..50, "junk"),
            "a join beside" => edit(&van, 60..61, "junk"),
            _ => {
                home(&van).save((0..50).chain(200..203).map(|n| Edit::put(key(n), "junk"))).map(drop).unwrap()
            }
        }
        let (slip, before) = (fleet.sync(&van).held[0].commit, main_of(&fleet.depot).root());
        assert_eq!(
            (decide(&fleet.depot, slip, which).still_held, main_of(&fleet.depot).root()),
            (1, before),
            "{case}"
        );
    }
}

#[test]
fn a_run_goes_whole_with_its_put_backs_and_the_commits_that_pass_no_limit() {
    let (fleet, van, _) = wary_fleet();
    edit(&van, 60..61, "surveyed");
    delete(&van, 0..50);
    let first = commit(&van);
    edit(&van, 60..61, "value 60");
    edit(&van, 61..70, "wrong");
    let through = Some(commit(&van));
    send(&van, &fleet.depot);
    assert_eq!(decide(&fleet.depot, first, Rejecting { through, ..saves("1") }).still_held, 0);
    assert_eq!((sides(&fleet.depot, 60), count(&fleet.depot, "wrong")), (vec!["surveyed".into()], 0));
}

#[test]
fn a_survey_between_two_wipes_outlasts_their_rejection() {
    let (fleet, van, _) = wary_fleet();
    delete(&van, 0..45);
    commit(&van);
    edit(&van, 5..6, "surveyed");
    home(&van).save((50..95).chain([5]).map(|n| Edit::delete(key(n)))).unwrap();
    send(&van, &fleet.depot);
    assert_eq!(reject(&fleet.depot).commits, 2);
    // Only the later commit needs a decision, and the first waits for it.
    let [later] = held(&fleet.depot)[..] else { panic!("one commit is held") };
    fleet.depot.accept(&[later]).unwrap();
    assert_eq!((sides(&fleet.depot, 5), main_of(&fleet.depot).len()), (vec!["surveyed".into()], 100));
}

#[test]
fn a_plain_rejection_leaves_a_later_revert_alone() {
    let (fleet, van, _) = wary_fleet();
    edit(&van, 200..245, "typo");
    let typo = commit(&van);
    fleet.sync(&van);
    delete(&van, 0..50);
    home(&van).revert(&typo.short()).unwrap();
    send(&van, &fleet.depot);
    assert_eq!(reject(&fleet.depot).commits, 1);
    fleet.depot.accept(&held(&fleet.depot)).unwrap();
    assert_eq!((main_of(&fleet.depot).len(), count(&fleet.depot, "typo")), (100, 0));
}

#[test]
fn no_decision_takes_part_of_a_renumbering() {
    for part in [range(500..501), range(3..4)] {
        let fleet = with_policy(holding("van"));
        let van = fleet.van("van");
        home(&van).supersede([key(3).as_str()], [(key(500), "value 3")]).unwrap();
        let (id, review) = (fleet.sync(&van).held[0].commit, fleet.depot.review());
        let rejected = review.reject_some(id, &Rejecting { range: part.clone(), ..saves("0") }).map(drop);
        fleet.depot.accept(&[id]).unwrap();
        let reverted = home(&fleet.depot).revert_some(&Reverting { range: part, ..of_commit(id) }).map(drop);
        assert!(
            [rejected, reverted].into_iter().all(|it| it.unwrap_err().to_string().contains("must go whole"))
        );
    }
}

#[test]
fn rejecting_the_deletions_of_a_later_commit_spares_its_renumbering() {
    let (fleet, van, _) = wary_fleet();
    delete(&van, 0..50);
    commit(&van);
    home(&van).supersede([key(90).as_str()], [(key(3), "value 90")]).unwrap();
    delete(&van, 91..92);
    send(&van, &fleet.depot);
    [(); 2]
        .map(|()| reject(&fleet.depot).keys)
        .iter()
        .zip([50, 1])
        .for_each(|(keys, due)| assert_eq!(*keys, due));
    assert_eq!(reject_saves(&fleet.depot, "0").still_held, 0);
    assert_eq!([3, 90].map(|n| sides(&fleet.depot, n)), [["value 3"], ["value 90"]]);
}

#[test]
fn reverting_a_wipe_by_its_save_keeps_the_mornings_survey() {
    for (is_on_van, is_merged) in [(false, true), (true, true), (true, false)] {
        let (fleet, van, _) = wary_fleet();
        edit(&van, 0..2, "surveyed");
        edit(&van, 100..101, "surveyed");
        home(&van).save((0..30).chain([100]).map(|n| Edit::delete(key(n)))).unwrap();
        let wipe = commit(&van);
        if is_merged {
            fleet.sync(&van);
        }
        let branch = home(if is_on_van { &van } else { &fleet.depot });
        let refusal = branch.revert_some(&Reverting { range: range(0..30), ..of_commit(wipe) }).unwrap_err();
        assert!(refusal.to_string().contains("--saves 2"), "{refusal}");
        assert_eq!(
            branch.revert_some(&Reverting { dry_run: true, ..of_commit(wipe) }).unwrap().earlier_saves,
            2
        );

        let by_save = Reverting { saves: "2".parse().ok(), ..of_commit(wipe) };
        let shown = branch.revert_some(&by_save).unwrap().branch;
        assert!(branch.revert_some(&by_save).unwrap_err().to_string().contains("already"));
        fleet.sync(&van);
        assert_eq!((count(&fleet.depot, "surveyed"), main_of(&fleet.depot).len()), (3, 101));
        assert_eq!(shown.root(), main_of(&fleet.depot).root(), "{is_on_van}, {is_merged}");
        assert_eq!(home(&fleet.depot).revert(&wipe.short()).unwrap().len(), 100);
        assert_eq!(count(&fleet.depot, "surveyed"), 0);
    }
}

#[test]
fn an_undo_of_a_rejected_wipe_does_not_write_the_earlier_save_again() {
    for is_undo_first in [false, true] {
        let (fleet, van, _) = wary_fleet();
        let second = fleet.join("depot-2", Role::Depot);
        edit(&van, 1..3, "typo");
        delete(&van, 0..50);
        fleet.sync(&van);
        home(&van).undo().unwrap();
        reject(&fleet.depot);
        edit(&fleet.depot, 1..2, "corrected");
        if is_undo_first {
            send(&van, &second);
        }
        assert!(fleet.sync(&van).held.is_empty());
        fleet.sync(&second);
        for replica in [&fleet.depot, &second, &van] {
            assert_eq!([1, 2].map(|n| sides(replica, n)), [["corrected"], ["typo"]]);
        }
    }
}

#[test]
fn a_revert_says_when_another_commit_has_the_same_edit() {
    let fleet = Fleet::with_keys(3);
    let [van, other] = ["van", "other"].map(|name| fleet.van(name));
    edit(&van, 0..2, "slip");
    edit(&other, 1..2, "slip");
    let id = commit(&van);
    [&van, &other].into_iter().for_each(|it| drop(fleet.sync(it)));
    let reverted = home(&fleet.depot).revert_some(&of_commit(id)).unwrap();
    assert_eq!((reverted.keys, reverted.still_shown), (2, 1));
}

#[test]
fn it_does_not_say_so_of_writes_that_cancel_out() {
    let fleet = Fleet::with_keys(3);
    let van = fleet.van("van");
    edit(&van, 2..5, "slip");
    fleet.sync(&van);
    edit(&van, 2..3, "value 2");
    delete(&van, 3..4);
    fleet.sync(&van);
    let all = Reverting { author: Some("van".into()), ..Reverting::default() };
    let reverted = home(&fleet.depot).revert_some(&all).unwrap();
    assert_eq!((reverted.keys, reverted.still_shown), (3, 0));
}

#[test]
fn by_field_a_rejected_creation_is_no_side_though_its_put_back_is_rejected_too() {
    let fleet = Fleet::with_keys(3);
    fleet.depot.set_merges_fields(true).unwrap();
    home(&fleet.depot).put(key(0), r#"{"use":"old"}"#).unwrap();
    fleet.depot.review().set_policy(holding("van")).unwrap();
    let van = fleet.van("van");
    let (old, rejected, new) = (r#"{"use":"old"}"#, r#"{"use":"rejected"}"#, r#"{"use":"new"}"#);
    let saves = [None, Some(rejected), Some(old), None, Some(new)].into_iter().enumerate();
    let commits = Vec::from_iter(saves.map(|(at, value)| {
        edit(&van, 10 + at..11 + at, "note");
        value.map_or_else(|| delete(&van, 0..1), |value| edit(&van, 0..1, value));
        commit(&van)
    }));
    fleet.sync(&van);
    decide(&fleet.depot, commits[0], Rejecting { through: Some(commits[2]), ..Rejecting::default() });
    fleet.depot.accept(&commits[3..]).unwrap();
    assert_eq!(sides(&fleet.depot, 0), [new]);
}

#[test]
fn a_disputed_renumbering_offers_the_lot_as_its_crew_had_corrected_it() {
    let fleet = Fleet::with_keys(3);
    let van = fleet.van("van");
    edit(&van, 0..1, "wrong");
    let slip = commit(&van);
    fleet.sync(&van);
    home(&fleet.depot).revert(&slip.to_string()).unwrap();
    delete(&fleet.depot, 0..1);
    fleet.depot.integrate().unwrap();
    edit(&van, 0..1, "corrected");
    home(&van).supersede([key(0)], [("new", "corrected")]).unwrap();
    fleet.sync(&van);
    assert_eq!([&fleet.depot, &van].map(|it| sides(it, 0)), [["corrected"]; 2]);
}

#[test]
fn pieces_that_took_the_numbers_of_wiped_lots_stay_held() {
    let (fleet, van, _) = wary_fleet();
    delete(&van, 0..50);
    home(&van).supersede([key(99).as_str()], [(key(0), "half"), (key(1), "half")]).unwrap();
    fleet.sync(&van);
    assert_eq!((reject(&fleet.depot).still_held, sides(&fleet.depot, 0)), (1, vec!["value 0".into()]));
}

#[test]
fn copies_in_several_later_commits_stay_held() {
    let (fleet, van, _) = wary_fleet();
    delete(&van, 0..45);
    for first in [500, 515, 530] {
        commit(&van);
        edit(&van, first..first + 15, "copy");
    }
    fleet.sync(&van);
    reject(&fleet.depot);
    assert_eq!(main_of(&fleet.depot).len(), 100);
}

#[test]
fn a_rejection_keeps_no_new_key_that_its_crew_has_taken_back() {
    for is_undone in [false, true] {
        let (fleet, van, _) = wary_fleet();
        edit(&van, 100..102, "wrong");
        delete(&van, 50..102);
        let slip = fleet.sync(&van).held[0].commit;
        match is_undone {
            true => (0..2).for_each(|_| drop(home(&van).undo().unwrap())),
            false => drop(home(&van).revert(&slip.short()).unwrap()),
        }
        reject(&fleet.depot);
        fleet.sync(&van);
        (0..2).for_each(|_| drop(fleet.depot.accept(&held(&fleet.depot)).unwrap()));
        assert_eq!((count(&fleet.depot, "wrong"), main_of(&fleet.depot).len()), (0, 100), "{is_undone}");
    }
}

#[test]
fn reverting_the_save_that_repaired_a_wipe_does_not_let_the_wipe_in() {
    let (fleet, van, _) = wary_fleet();
    delete(&van, 0..50);
    home(&van)
        .save((0..50).map(|n| Edit::put(key(n), format!("value {n}"))).chain([Edit::put(key(99), "wrong")]))
        .unwrap();
    let id = commit(&van);
    fleet.sync(&van);
    let revert = |saves: &str| {
        home(&fleet.depot).revert_some(&Reverting { saves: saves.parse().ok(), ..of_commit(id) })
    };
    assert!(revert("1").unwrap_err().to_string().contains("would delete 50 keys"));
    assert_eq!(revert("0").unwrap().rewritten, 50);
    assert_eq!((revert("0-1").unwrap().branch.len(), count(&fleet.depot, "wrong")), (100, 0));
}

#[test]
fn a_depot_that_cannot_revert_its_own_put_back_names_the_pick_that_restores_the_record() {
    for range in [range(200..201), KeyRange::ALL] {
        let Fleet { depot, served, dir: _dir } = Fleet::with_keys(1);
        drop(served);
        edit(&depot, 200..202, "loaded");
        commit(&depot);
        delete(&depot, 200..201);
        let which = Reverting { range, ..of_commit(commit(&depot)) };
        depot.integrate().unwrap();
        let refusal = match which.whole_commit() {
            Some(id) => home(&depot).revert(id).unwrap_err(),
            None => home(&depot).revert_some(&which).unwrap_err(),
        };
        let refusal = refusal.to_string();
        let named = refusal.split_once("`larch cherry-pick ").and_then(|it| it.1.split_once('`'));
        home(&depot).cherry_pick(named.expect(&refusal).0).unwrap();
        depot.integrate().unwrap();
        assert_eq!([200, 201].map(|n| sides(&depot, n)), [["loaded"]; 2]);
    }
}

#[test]
fn a_revert_takes_the_saves_that_an_undo_uncovered_but_no_value_that_was_typed_again() {
    for (is_on_van, is_sent) in [(false, true), (true, true), (true, false)] {
        let (fleet, van, _) = wary_fleet();
        let keys = [1, 2, 3, 200];
        home(&van).save(keys.map(|n| Edit::put(key(n), "ocean"))).unwrap();
        home(&van).save(keys.map(|n| Edit::delete(key(n)))).unwrap();
        let id = commit(&van);
        home(&van).undo().unwrap();
        edit(&van, 2..3, "desert");
        edit(&van, 2..3, "ocean");
        is_sent.then(|| fleet.sync(&van));

        let branch = home(if is_on_van { &van } else { &fleet.depot });
        let except = [key(3).into()].into();
        let which = Reverting { except, saves: "0-1".parse().ok(), list_writes: true, ..of_commit(id) };
        let listed = branch.revert_some(&which).unwrap().writes.into_iter().filter(|it| it.commit != id);
        assert_eq!(listed.map(|it| it.key).collect_vec(), [key(1), key(200)]);
        fleet.sync(&van);
        let left = [vec!["value 1"], vec!["ocean"], vec!["ocean"], vec![]];
        assert_eq!(keys.map(|n| sides(&fleet.depot, n)), left, "{is_on_van} {is_sent}");
        branch.revert(&id.short()).unwrap();
        fleet.sync(&van);
        assert_eq!([2, 3].map(|n| sides(&fleet.depot, n)), [["ocean"], ["value 3"]], "{is_on_van} {is_sent}");
    }
}

#[test]
fn a_pick_overwrites_no_correction_that_was_a_put_back() {
    let (fleet, van, _) = wary_fleet();
    edit(&van, 1..3, "ocean");
    let id = commit(&van).short();
    edit(&van, 1..2, "value 1");
    fleet.sync(&van);
    home(&fleet.depot).revert(&id).unwrap();
    assert!(home(&fleet.depot).cherry_pick(&id).unwrap().state(key(1)).unwrap().is_conflict());
}

#[test]
fn a_pick_overwrites_no_later_correction() {
    for (reverted, is_on_van) in [(range(1..2), false), (KeyRange::ALL, false), (KeyRange::ALL, true)] {
        let (fleet, van, _) = wary_fleet();
        edit(&van, 1..3, "wood");
        let id = commit(&van);
        fleet.sync(&van);
        edit(&fleet.depot, 2..3, "value 2");
        fleet.sync(&van);
        let (branch, is_whole) =
            (home(if is_on_van { &van } else { &fleet.depot }), reverted == KeyRange::ALL);
        branch.revert_some(&Reverting { range: reverted, ..of_commit(id) }).unwrap();
        fleet.sync(&van);
        branch.cherry_pick(&id.short()).unwrap();
        fleet.sync(&van);
        let corrected = if is_whole { vec!["value 2", "wood"] } else { vec!["value 2"] };
        assert_eq!([1, 2].map(|n| sides(&fleet.depot, n)), [vec!["wood"], corrected], "{is_on_van}");
    }
}

#[test]
fn a_pick_overwrites_no_correction_that_a_rejection_brought_back() {
    let (fleet, van, _) = wary_fleet();
    delete(&van, 1..2);
    let id = commit(&van).short();
    fleet.sync(&van);
    edit(&van, 1..2, "value 1");
    delete(&van, 1..50);
    fleet.sync(&van);
    reject(&fleet.depot);
    home(&fleet.depot).revert(&id).unwrap();
    assert!(home(&fleet.depot).cherry_pick(&id).unwrap().state(key(1)).unwrap().is_conflict());
}

#[test]
fn dry_runs_list_the_writes_that_go() {
    let (scratch, _server, sync) = yard();
    scratch.ok("policy --hold-member van");
    for line in ["put a1 good", "delete a1", "delete a2"] {
        scratch.ok(&format!("-C van {line}"));
    }
    let id = scratch.ok("-C van commit");
    scratch.fails(11, &sync, "held for review");
    let listed = |line: String| {
        let writes = scratch.json(&format!("{line} --dry-run --list"))[0]["writes"].clone();
        writes
            .as_array()
            .unwrap()
            .iter()
            .map(|it| format!("{} {}", it["save"], it["key"].as_str().unwrap()))
            .join(", ")
    };
    assert_eq!(listed(format!("reject {id}")), "1 a1, 2 a2");
    assert_eq!(listed(format!("reject {id} --saves 0-2 --except a2")), "0 a1, 1 a1");
    scratch.ok(&format!("accept {id}"));
    assert_eq!(listed(format!("revert {id}")), "0 a1, 1 a1, 2 a2");
    assert_eq!(listed(format!("revert {id} --deletions --key a1")), "1 a1");
}

#[test]
fn a_pick_that_changes_nothing_is_still_a_write_that_an_older_pick_disputes() {
    for by_field in [false, true] {
        let (fleet, van) = strict_fleet();
        fleet.depot.set_merges_fields(by_field).unwrap();
        let [orchard, ocean] = [r#"{"use":"orchard"}"#, r#"{"use":"ocean"}"#];
        let [_, there, back] = [orchard, ocean, orchard].map(|value| {
            edit(&van, 0..1, value);
            let id = commit(&van).short();
            fleet.sync(&van);
            id
        });
        let office = home(&fleet.depot);
        let pick = |id: &str| {
            office.cherry_pick(id).unwrap();
            fleet.depot.integrate().unwrap();
            fleet.depot.status().unwrap().mainline_commits
        };
        [&there, &back].into_iter().for_each(|id| drop(office.revert(id).unwrap()));
        assert_eq!(pick(&back), pick(&back), "only the first has anything to write");
        assert_eq!(sides(&fleet.depot, 0), [orchard]);
        pick(&there);
        assert_eq!(sides(&fleet.depot, 0), [ocean, orchard], "{by_field}");
    }
}

#[test]
fn rejecting_the_deletion_of_a_new_piece_brings_the_piece_back() {
    let (fleet, van) = strict_fleet();
    home(&van).supersede([key(99)], [("piece", "land")]).unwrap();
    home(&van).save((0..50).map(|it| Edit::delete(key(it))).chain([Edit::delete("piece")])).unwrap();
    let day = commit(&van);
    fleet.sync(&van);
    decide(&fleet.depot, day, saves("1"));
    assert_eq!(states(&main_of(&fleet.depot))[&b"piece"[..]], [Some("land".into())]);
}

#[test]
fn reverting_the_save_that_an_undo_went_back_to_takes_the_undo_too() {
    // The values that one commit saves, how many of those are undone, the saves to revert, and what is left.
    for (values, undone, saves, left) in [
        ("meadow ocean desert", 1, "1-2", "meadow"),
        ("meadow ocean desert", 1, "1", "meadow"),
        ("meadow ocean desert", 1, "0", "ocean"),
        ("meadow ocean desert", 1, "2", "ocean"),
        ("meadow ocean desert", 2, "0", "value 1"),
        ("meadow ocean desert", 2, "1", "meadow"),
        ("meadow ocean meadow ocean", 1, "2", "ocean"),
        ("meadow ocean meadow ocean", 3, "2", "meadow"),
    ] {
        let (fleet, van, _) = wary_fleet();
        values.split(' ').for_each(|value| edit(&van, 1..2, value));
        let id = commit(&van);
        (0..undone).for_each(|_| drop(home(&van).undo().unwrap()));
        fleet.sync(&van);
        home(&fleet.depot).revert_some(&Reverting { saves: saves.parse().ok(), ..of_commit(id) }).unwrap();
        fleet.sync(&van);
        assert_eq!(sides(&fleet.depot, 1), [left], "{values}, {undone} undone, without {saves}");
    }
}

#[test]
fn a_revert_follows_an_undo_that_uncovers_an_undo() {
    for (is_undone, left) in [(true, "value 1"), (false, "pond")] {
        let (fleet, van, _) = wary_fleet();
        ["ocean", "desert"].into_iter().for_each(|value| edit(&van, 1..2, value));
        let id = commit(&van);
        home(&van).undo().unwrap();
        edit(&van, 1..2, "pond");
        commit(&van);
        is_undone.then(|| home(&van).undo().unwrap());
        fleet.sync(&van);
        home(&fleet.depot).revert(&id.short()).unwrap();
        fleet.sync(&van);
        assert_eq!(sides(&fleet.depot, 1), [left]);
    }
}

#[test]
fn a_rejected_value_is_no_side_against_the_deletion_of_a_reverted_piece() {
    let (fleet, van) = strict_fleet();
    home(&van).supersede([key(99)], [(key(200), "piece")]).unwrap();
    let split = commit(&van);
    fleet.sync(&van);
    home(&van).save((0..50).chain([200]).map(|it| Edit::put(key(it), "wrong"))).unwrap();
    let slip = commit(&van);
    delete(&van, 200..201);
    let deletion = commit(&van);
    fleet.sync(&van);
    decide(&fleet.depot, slip, saves("0"));
    home(&fleet.depot).revert(&split.short()).unwrap();
    fleet.depot.accept(&[deletion]).unwrap();
    assert_eq!(sides(&fleet.depot, 200), ["piece"]);
    home(&fleet.depot).resolve(KeyRange::prefix(key(200).as_bytes()), &larchdb::Choice::Provisional).unwrap();
}
