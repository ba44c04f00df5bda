//! A van fetches a neighbour's commit only to carry it to a depot, so it stops once mainline has the commit.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;

use larchdb::Edit;
use larchdb::bundle::Scope;
use larchdb::sync::{Node, ServeOptions};

use crate::support::members::bundle;
use crate::support::*;

/// Over four minutes of the link below.
const BYTES: usize = 4 << 20;

#[test]
fn a_fetch_is_given_up_when_mainline_gains_its_commit() {
    let fleet = Fleet::with_keys(3);
    let [author, carrier] = ["author", "carrier"].map(|name| fleet.van(name));
    let Fleet { depot, served, dir: _dir } = fleet;
    drop(served);
    commit_edit(&home(&author), Edit::put("large", noise(1, BYTES)));
    let day = bundle(&author, Scope::Commits);
    author.set_link_rate("128kbit".parse().unwrap()).unwrap();

    let served = serve(&author, &[]);
    let (runtime, node) =
        (tokio::runtime::Runtime::new().unwrap(), Node::new(&carrier, Arc::new(drop)).unwrap());
    let (serving, peers) = (node.clone(), vec![served.address.clone()]);
    runtime.spawn(async move { serving.serve(&ServeOptions { listen: None, peers, discover: None }).await });
    let link = || node.peer_statuses().pop();
    eventually("the fetch is under way", || {
        link().is_some_and(|it| it.pulling == 1 && it.traffic.received > 20_000)
    });

    depot.apply_bundle(&day[..]).unwrap();
    carrier.apply_bundle(&bundle(&depot, Scope::Whole)[..]).unwrap();
    eventually("the fetch has ended", || link().is_some_and(|it| it.pulling == 0));
    assert!(link().unwrap().traffic.received < BYTES as u64);
    assert_eq!(main_of(&carrier).root(), main_of(&depot).root());
}

#[test]
fn a_download_is_given_up_when_a_bundle_brings_a_later_mainline() {
    let fleet = Fleet::with_keys(3);
    let van = fleet.van("van");
    let merge = |edit| {
        commit_edit(&home(&fleet.depot), edit);
        fleet.depot.integrate().unwrap();
    };
    let Fleet { depot, served, .. } = &fleet;
    depot.set_link_rate("128kbit".parse().unwrap()).unwrap();
    merge(Edit::put("large", noise(1, BYTES)));

    let (runtime, node) = (tokio::runtime::Runtime::new().unwrap(), Node::new(&van, Arc::new(drop)).unwrap());
    let (serving, peers) = (node.clone(), vec![served.address.clone()]);
    runtime.spawn(async move { serving.serve(&ServeOptions { listen: None, peers, discover: None }).await });
    let received = || node.peer_statuses().pop().map_or(0, |it| it.traffic.received);
    eventually("the download is under way", || received() > 20_000);

    merge(Edit::put("by", "bundle"));
    van.apply_bundle(&bundle(depot, Scope::Whole)[..]).unwrap();
    merge(Edit::put("by", "link"));
    eventually("the van has gone on", || main_of(&van).root() == main_of(depot).root());
    assert!(received() < BYTES as u64);
}
