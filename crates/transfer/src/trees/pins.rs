//! Records that keep a transfer's trees from collection, at both ends, until they expire.

use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use larch_store::{Batch, Record, Session, Store};
use larch_tree::{Hash, Tree};
use serde::{Deserialize, Serialize};

use super::{plan::Plan, progress::Trees, wire};
use crate::Result;

const SERVED: &[u8] = b"pin/serve/";
const FETCHED: &[u8] = b"pin/fetch/";
/// Part of every pin. One of another version counts as expired.
const VERSION: u8 = 1;
/// An old tree is costly to keep, and a receiver that finds it gone carries on towards a newer one.
const SERVED_LIFE: Duration = Duration::from_hours(6);
const UNFINISHED_LIFE: Duration = Duration::from_hours(4 * 24);
/// Time for the caller to record the tree, even across a restart.
const FINISHED_LIFE: Duration = Duration::from_mins(10);
/// The most trees that one peer can pin here. Only its own later transfers push a pin out.
const MAX_SERVED: usize = 32;

/// The start of every pin's data.
#[derive(Serialize, Deserialize)]
struct Lease {
    version: u8,
    renewed: u64,
    seconds: u64,
}

impl Lease {
    fn new(now: u64, life: Duration) -> Lease {
        Lease { version: VERSION, renewed: now, seconds: life.as_secs() }
    }

    /// The seconds left to a pin. A clock that is set back shortens them too, so no pin lives for ever.
    fn left(record: &Record, now: u64) -> u64 {
        let lease = postcard::from_bytes(&record.data).ok().filter(|lease: &Lease| lease.version == VERSION);
        lease.map_or(0, |lease| lease.seconds.saturating_sub(lease.renewed.abs_diff(now)))
    }
}

/// Removes the pins of transfers that were abandoned or have long finished. `now` is in Unix seconds.
pub fn expire_pins(store: &Store, now: u64) -> Result<()> {
    let session = store.session()?;
    let mut batch = Batch::default();
    for pin in session.scan(SERVED).chain(session.scan(FETCHED)) {
        let (name, record) = pin?;
        if Lease::left(&record, now) == 0 {
            batch.remove(&name);
            batch.expect(name, Some(record));
        }
    }
    commit_unless_raced(&session, batch)
}

/// Gives up what fetches have kept here, to make room. One that is under way loses nothing, and saves its place again.
/// False if they had kept nothing.
pub fn forget_fetches(store: &Store) -> Result<bool> {
    forget_all(store, FETCHED)
}

/// Ends the pins of trees that peers have asked for, as if they had expired. False if there were none.
pub fn forget_served(store: &Store) -> Result<bool> {
    forget_all(store, SERVED)
}

fn forget_all(store: &Store, prefix: &[u8]) -> Result<bool> {
    let (session, mut batch) = (store.session()?, Batch::default());
    for pin in session.scan(prefix) {
        batch.remove(pin?.0);
    }
    let has_any = !batch.is_empty();
    commit_unless_raced(&session, batch).map(|()| has_any)
}

/// The tree with this hash, if it is pinned for peers.
pub fn served(session: &Session, root: Hash) -> Result<Option<Tree>> {
    let pin = session.scan(&name(SERVED, root)).next().transpose()?;
    Ok(pin.and_then(|(_, record)| record.trees.first().copied()))
}

/// Pins `tree` for `peer`, unless that pin is still young.
pub fn keep_serving(session: &Session, peer: &str, tree: Tree, now: u64) -> Result<()> {
    let root = name(SERVED, tree.hash());
    let name = [&root, peer.as_bytes()].concat();
    let old = session.get(&name)?;
    if old.as_ref().is_some_and(|old| Lease::left(old, now) > SERVED_LIFE.as_secs() / 2) {
        return Ok(());
    }
    let mut batch = Batch::default();
    let is_also_theirs = |other: &[u8]| other != name && other.get(root.len()..) == Some(peer.as_bytes());
    let mut others: Vec<_> =
        session.scan(SERVED).filter_ok(|(other, _)| is_also_theirs(other)).try_collect()?;
    others.sort_by_key(|(_, record)| std::cmp::Reverse(Lease::left(record, now)));
    for (other, _) in others.into_iter().skip(MAX_SERVED - 1) {
        batch.remove(other);
    }
    batch.expect(&name, old);
    batch.set(name, Record { trees: vec![tree], data: wire::encode(&Lease::new(now, SERVED_LIFE))? });
    commit_unless_raced(session, batch)
}

/// Where a fetch has got to.
#[derive(Clone)]
pub struct Checkpoint {
    pub wanted: Hash,
    /// The hash of the tree that the caller began with.
    pub origin: Hash,
    /// How many keys the wanted tree has, or 0 before the first reply.
    pub size: u64,
    pub trees: Trees,
    pub plan: Plan,
}

impl Checkpoint {
    pub fn new(wanted: Hash, have: Tree) -> Checkpoint {
        Checkpoint { wanted, origin: have.hash(), size: 0, trees: Trees::from(have), plan: Plan::default() }
    }

    /// The checkpoints of all fetches that have one.
    pub fn all(session: &Session) -> Result<Vec<Checkpoint>> {
        let parse = |record: Record| {
            let (lease, wanted, origin, size, mut plan): (Lease, _, _, _, Plan) =
                postcard::from_bytes(&record.data).ok()?;
            let [base, built, staged] = record.trees[..].try_into().ok()?;
            plan.recall();
            let trees = Trees { base, built, staged };
            (lease.version == VERSION).then_some(Checkpoint { wanted, origin, size, trees, plan })
        };
        Ok(session.scan(FETCHED).filter_map_ok(|(_, record)| parse(record)).try_collect()?)
    }

    pub fn is_finished(&self) -> bool {
        self.trees.built.hash() == self.wanted
    }

    /// About how much of the wanted tree it holds.
    pub fn keys_done(&self) -> u64 {
        self.plan.keys_done().max(self.trees.built.len())
    }

    /// Forgets the gaps, to compare what `trees` have built with the wanted tree afresh.
    pub fn start_over_from(&mut self, trees: Trees) {
        self.trees = Trees { base: trees.built, ..trees };
        self.plan.clear();
    }

    /// Lets go of all but the result.
    pub fn shed(&mut self) {
        self.trees = Trees::from(self.trees.built);
    }

    /// Saves the plan and the trees that it describes in one commit, so neither is ever ahead of the other, and
    /// drops the pin of the fetch that this one has `replaced`. Returns the session to go on with: a fresh one
    /// where possible, so that what the transfer has superseded can be collected.
    pub fn save(&self, store: &Store, session: Session, replaced: Option<Hash>, now: u64) -> Result<Session> {
        let lease = Lease::new(now, if self.is_finished() { FINISHED_LIFE } else { UNFINISHED_LIFE });
        let data: Bytes = wire::encode(&(lease, self.wanted, self.origin, self.size, &self.plan))?;
        let Trees { base, built, staged } = self.trees;
        let record = Record { trees: vec![base, built, staged], data };
        let mut batch = Batch::default();
        if let Some(replaced) = replaced {
            batch.remove(name(FETCHED, replaced));
        }
        batch.set(name(FETCHED, self.wanted), record.clone());
        session.commit(batch)?;
        // Another fetch of the same tree may have written equal trees elsewhere, so places are compared too.
        let fresh = store.session()?;
        let roots = |record: &Record| record.trees.iter().map(Tree::root).collect_vec();
        let is_ours =
            fresh.get(&name(FETCHED, self.wanted))?.is_some_and(|kept| roots(&kept) == roots(&record));
        Ok(if is_ours { fresh } else { session })
    }
}

fn name(prefix: &[u8], root: Hash) -> Vec<u8> {
    [prefix, root.to_string().as_bytes()].concat()
}

/// Whoever changed the pin first has done this work, or a later call will.
fn commit_unless_raced(session: &Session, batch: Batch) -> Result<()> {
    if batch.is_empty() {
        return Ok(());
    }
    match session.commit(batch) {
        Err(larch_store::Error::Changed { .. }) => Ok(()),
        other => Ok(other?),
    }
}
