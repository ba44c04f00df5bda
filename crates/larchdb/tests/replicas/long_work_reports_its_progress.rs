//! Verifying, collecting and integrating say how far they have come.
#![allow(clippy::unwrap_used)]

use std::cell::RefCell;

use larchdb::{Edit, OnProgress, Progress, Replica, Stage};

/// The last report of `stage`, after checking that the reports only go forward.
fn last_report(stage: Stage, work: impl FnOnce(OnProgress)) -> Progress {
    let heard = RefCell::new(Vec::new());
    work(Some(&|progress| heard.borrow_mut().push(progress)));
    let heard: Vec<Progress> = heard.take().into_iter().filter(|it| it.stage == stage).collect();
    assert!(heard.len() > 1 && heard.is_sorted_by_key(|it| it.done), "{heard:?}");
    assert!(heard.iter().all(|it| it.done <= it.total));
    heard[heard.len() - 1]
}

#[test]
fn each_stage_ends_near_its_total() {
    let dir = tempfile::tempdir().unwrap();
    let replica = Replica::init(dir.path().join("depot"), "depot-1").unwrap();
    let edits = (0..100_000).map(|i| Ok(Edit::put(format!("{i:06}"), format!("{:200}", i * 7919))));
    replica.branch("main").unwrap().import(edits).unwrap();

    let merged = last_report(Stage::Merging, |tell| drop(replica.integrate_observed(tell).unwrap()));
    assert_eq!((merged.done, merged.total), (100_000, 100_000));
    let marked = last_report(Stage::Marking, |tell| _ = replica.gc_observed(tell).unwrap());
    let verified = last_report(Stage::Verifying, |tell| drop(replica.verify_observed(tell).unwrap()));
    for Progress { done, total, .. } in [marked, verified] {
        assert!(done > total / 10 * 9, "{done} of {total}");
    }
}
