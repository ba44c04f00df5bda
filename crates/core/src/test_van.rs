//! A van for this crate's tests, which cannot clone one by themselves.

#[path = "../../larchdb/tests/support/mod.rs"]
mod support;

use support::Fleet;
pub use support::key;

use crate::{Branch, Replica};

pub struct TestVan {
    pub replica: Replica,
    pub home: Branch,
    linked: larchdb::Replica,
    fleet: Fleet,
}

impl TestVan {
    /// A van of a fleet that has one key.
    pub fn new() -> TestVan {
        let fleet = Fleet::with_keys(1);
        let linked = fleet.van("van");
        let replica = Replica::open(linked.dir()).expect("it was just cloned");
        let home = replica.branch(replica.default_branch()).expect("a van has its branch");
        TestVan { replica, home, linked, fleet }
    }

    pub fn depot(&self) -> &larchdb::Replica {
        &self.fleet.depot
    }

    pub fn sync(&self) {
        self.fleet.sync(&self.linked);
    }
}
