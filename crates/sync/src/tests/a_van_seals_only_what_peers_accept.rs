//! However much a branch has merged, its next commit is one that a depot takes.

use itertools::Itertools;
use larch_core::replica::commits::Commits;
use larch_core::replica::{HeadEdit, current};
use larch_history::{BranchHead, CommitId, MOST_PARENTS, Summary};
use larch_store::Batch;
use larch_tree::Tree;

use super::support::*;
use crate::bundle::Scope;
use crate::{Edit, Replica};

/// Merges so many local branches of one commit each into the crew's. That is far quicker all at once.
fn merge_jobs(van: &Replica, count: usize) {
    let (session, mut batch) = (van.session().unwrap(), Batch::default());
    let (mainline, identity) = (current(&session).unwrap().mainline, van.identity(&session).unwrap());
    let job = |number| {
        let mut head = BranchHead::at(mainline);
        let edit = Edit::put(format!("job/{number}"), "done");
        head.working = head.working.write(&session, [Ok(edit)].into_iter()).unwrap();
        let summary =
            Summary { author: van.name().into(), branch: format!("job-{number}"), ..Summary::default() };
        let saves = (head.saves(&session).unwrap(), Tree::EMPTY);
        let held = head.seal(&session, &identity, summary, Vec::new(), Default::default(), saves).unwrap();
        Commits::store(&mut batch, &held);
        held.id
    };
    let tips: Vec<CommitId> = (0..count).map(job).sorted().collect();
    session.commit(batch).unwrap();
    let mut edit = HeadEdit::begin_adopting(van, van.default_branch()).unwrap();
    edit.merge(mainline, &tips).unwrap();
    edit.finish().unwrap();
}

#[test]
fn a_save_after_more_merges_than_a_commit_can_name_reaches_mainline() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van-1");
    merge_jobs(&van, MOST_PARENTS + 1);
    home(&van).put("last", "saved").unwrap();
    let deliver = || {
        let mut bundle = Vec::new();
        van.write_bundle(&Scope::Commits, &mut bundle).unwrap();
        fleet.depot.apply_bundle(&bundle[..]).unwrap();
        main_of(&fleet.depot)
    };
    let main = deliver();
    assert_eq!((main.len(), text(&main, "last")), (MOST_PARENTS as u64 + 3, Some("saved".into())));

    // The save belongs to its own commit, and not to the one that gathered the others.
    home(&van).undo().unwrap();
    assert_eq!(text(&deliver(), "last"), None);
}
