//! A depot's work on held, undone or reverted commits grows in step with them.

use larch_records::work;

use super::support::*;
use crate::bundle::Scope;
use crate::{Edit, PolicyChange, Replica};

const KEYS_IN_A_SAVE: usize = 10;

/// The depot must not be served, or its server would do some of the work.
fn work_of_delivering(van: &Replica, depot: &Replica) -> u64 {
    let bundle = members::bundle(van, Scope::Commits);
    work::of(|| {
        depot.apply_bundle(&bundle[..]).unwrap();
        depot.integrate().unwrap();
    })
}

#[test]
fn a_held_wipe_is_not_read_again_as_it_grows_or_is_undone() {
    let [few, many] = [10, 100].map(|saves| {
        let fleet = Fleet::with_keys(saves * KEYS_IN_A_SAVE);
        fleet
            .depot
            .review()
            .set_policy(PolicyChange { deletes: Some(1), ..PolicyChange::default() })
            .unwrap();
        let [van, other] = ["van", "other"].map(|name| fleet.van(name));
        let Fleet { depot, served, dir: _dir } = fleet;
        drop(served);
        let wipe = |save: usize| {
            home(&van).save((0..KEYS_IN_A_SAVE).map(|it| Edit::delete(key(it * saves + save)))).unwrap();
            home(&van).commit("").unwrap();
        };
        (1..saves).for_each(wipe);
        work_of_delivering(&van, &depot);
        wipe(0);
        let one_more = work_of_delivering(&van, &depot);
        home(&other).put("road", "gravel").unwrap();
        let another_crew = work_of_delivering(&other, &depot);
        (1..saves).for_each(|_| drop(home(&van).undo().unwrap()));
        let each_undo = work_of_delivering(&van, &depot) / (saves as u64 - 1);
        assert!(!depot.review().held().unwrap().is_empty());
        [one_more, another_crew, each_undo]
    });
    // One more save looks at each held commit, but not at its keys.
    let is_in_step = many[0] <= few[0] + 100 && many[1] <= 2 * few[1] && many[2] <= 2 * few[2];
    assert!(few[0] > 0 && is_in_step, "{few:?} grew to {many:?}");
}

#[test]
fn two_crews_edit_one_record_after_each_has_reverted_a_slip_in_it() {
    let [few, many] = [10, 100].map(|edits| {
        let fleet = Fleet::with_keys(0);
        fleet.depot.set_merges_fields(true).unwrap();
        home(&fleet.depot).put("tally", r#"{"kind":"farm"}"#).unwrap();
        fleet.depot.integrate().unwrap();
        let vans = ["van-1", "van-2"].map(|name| fleet.van(name));
        for van in &vans {
            let commit = |number: i32| {
                home(van).patch("tally", format!(r#"{{"{}":{number}}}"#, van.name())).unwrap();
                home(van).commit("").unwrap().unwrap()
            };
            let slip = commit(-1);
            fleet.sync(van);
            home(van).revert(&slip.short()).unwrap();
            (1..=edits).for_each(|number| _ = commit(number));
        }
        drop(fleet.served);
        let steps: u64 = vans.iter().map(|van| work_of_delivering(van, &fleet.depot)).sum();
        let merged = text(&main_of(&fleet.depot), "tally").unwrap().parse::<serde_json::Value>().unwrap();
        assert_eq!(merged, serde_json::json!({"kind": "farm", "van-1": edits, "van-2": edits}));
        steps
    });
    assert!(few > 0 && many <= 20 * few, "{few} grew to {many}");
}
