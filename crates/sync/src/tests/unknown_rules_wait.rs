//! A commit of a later release is kept and passed on whole, and is never merged by rules that it did not name.

use larch_core::replica::current;
use larch_history::{Change, Rule, Rules, held};
use larch_tree::Tree;
use serde::{Deserialize, Serialize};

use super::rogue::forge;
use super::support::*;
use crate::bundle::Scope;
use crate::{CommitId, Edit, KeyRange, Replica, Role, tables};

#[derive(Serialize, Deserialize)]
struct Later(String);

impl Rule for Later {
    const TAG: u32 = 1000;
}

fn commit_of_a_later_release(van: &Replica, is_bulk: bool) -> CommitId {
    home(van).put(key(1), "later").unwrap();
    forge(van, |session, held| {
        held.commit.rules = Rules::default().with(&Later("its data".into()));
        held.marks =
            Tree::EMPTY.apply(session, (0..3000).map(|n| Ok(Edit::put(key(n), format!("unit {n}")))))?;
        held.commit.summary.edits = held.commit.summary.edits.max(held.marks.len());
        if is_bulk {
            let before = current(session)?.mainline.version;
            let after = before.write(session, [Ok(Edit::put(key(1), "later"))].into_iter())?;
            (held.commit.bulk, held.change) = (true, Change { before, after });
        }
        Ok(())
    })
}

fn carry(from: &Replica, to: &Replica) {
    let mut bundle = Vec::new();
    from.write_bundle(&Scope::Commits, &mut bundle).unwrap();
    to.apply_bundle(&bundle[..]).unwrap();
}

fn assert_waits_whole(depot: &Replica, id: CommitId) {
    depot.gc().unwrap();
    let session = depot.session().unwrap();
    let held = held(&session, id).unwrap();
    assert_eq!(held.commit.rules.get::<Later>().unwrap().unwrap().0, "its data");
    assert_eq!(held.marks.range(&session, KeyRange::ALL).map(Result::unwrap).count(), 3000);
    let waiting = &depot.status().unwrap().waiting[0];
    assert_eq!((waiting.id, &waiting.unknown_rules[..]), (id, &[Later::TAG][..]));
    assert_eq!(text(&main_of(depot), &key(1)).unwrap(), "value 1");
}

#[test]
fn it_travels_over_links_and_in_bundles_while_other_work_merges() {
    for is_bulk in [false, true] {
        let fleet = Fleet::with_keys(10);
        let (van, other) = (fleet.van("van-1"), fleet.van("van-2"));
        let [linked, by_file] = ["depot-2", "depot-3"].map(|name| fleet.join(name, Role::Depot));
        let id = commit_of_a_later_release(&van, is_bulk);

        carry(&van, &fleet.depot);
        fleet.sync(&linked);
        carry(&linked, &by_file);
        home(&other).put(key(2), "merged").unwrap();
        fleet.sync(&other);

        [&fleet.depot, &linked, &by_file].into_iter().for_each(|depot| assert_waits_whole(depot, id));
        assert_eq!(text(&main_of(&fleet.depot), &key(2)).unwrap(), "merged");
    }
}

#[test]
fn its_descendants_wait_with_it_and_no_branch_merges_it() {
    let fleet = Fleet::with_keys(10);
    let van = fleet.van("van-1");
    let parent = commit_of_a_later_release(&van, false);
    home(&van).put(key(2), "built on it").unwrap();
    let child = forge(&van, |_, held| {
        (held.commit.parents, held.commit.height) = (vec![parent], parent.height + 1);
        Ok(())
    });
    carry(&van, &fleet.depot);

    let waiting = fleet.depot.status().unwrap().waiting;
    assert_eq!(
        Vec::from_iter(waiting.into_iter().map(|it| (it.id, it.needs))),
        [(parent, vec![]), (child, vec![parent])]
    );
    let error = home(&fleet.depot).merge(&child.to_string()).unwrap_err();
    assert!(
        error.to_string().ends_with("merges by rule 1000, which is newer than this program: upgrade Larch")
    );
    assert_eq!(tables::INBOX.keys(&fleet.depot.session().unwrap()).unwrap(), [parent, child]);
}
