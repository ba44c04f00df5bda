//! Finding damaged nodes in the background, and mending them from peers.

pub(super) mod own_disk;

use std::collections::HashSet;
use std::time::Duration;

use larch_core::replica::current;
use larch_core::replica::custody::LostHistory;
use larch_core::replica::rescue::unless_damaged;
use larch_history::Ledger;
use larch_store::{Batch, Damage};
use larch_tree::Hash;
use tokio::time::{Instant, timeout};

use crate::sync::Node;
use crate::sync::commits::receive::Form;
use crate::sync::link::message::{Package, Request, ask};
use crate::sync::link::peer::{Failure, Peer};
use crate::tables::{COMMITS, LEDGERS};
use crate::{Error, Result};

const SCRUB_EVERY: Duration = Duration::from_secs(60);
/// A replica small enough to be scrubbed at one go need not be every minute.
const REST_AFTER_PASS: Duration = Duration::from_secs(3600);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(30);
/// A server goes on without a node that it fails to read only once that has lasted so long.
const FAILED_READS_PASS_WITHIN: Duration = Duration::from_secs(20);

fn is_in_use(damage: &Damage) -> bool {
    !damage.record.starts_with(larch_store::SET_ASIDE.as_bytes())
}

fn in_use(damaged: &[Damage]) -> usize {
    damaged.iter().filter(|damage| is_in_use(damage)).count()
}

/// Ends rounds of mending on a disk that takes a node and then cannot read it either.
#[derive(Default)]
struct Rounds {
    seen: HashSet<Hash>,
    left: usize,
}

impl Rounds {
    /// Whether there is damage, and it is less than in the last round or has a node that none had.
    fn is_worth_another(&mut self, damaged: &[Damage]) -> bool {
        let (seen, left) = (self.seen.len(), std::mem::replace(&mut self.left, damaged.len()));
        self.seen.extend(damaged.iter().map(|damage| damage.link.hash));
        !damaged.is_empty() && (damaged.len() < left || self.seen.len() > seen)
    }
}

impl Node {
    pub(super) async fn scrub_and_repair(&self) -> Result<()> {
        let (mut rest, mut damaged_since, mut was_known) = (SCRUB_EVERY, None, false);
        loop {
            let failures = self.failure.lock().0;
            let met_damage = self.until(None, |view| {
                let (count, last) = self.failure.lock().clone();
                let is_damage = matches!(last, Some(Failure::Other(error)) if error.is_on_this_disk());
                (count > failures && is_damage || view.has_known_damage && !was_known).then_some(())
            });
            // The scrub may be far from damage that was met elsewhere, and must not declare it gone.
            let has_damage =
                timeout(rest, met_damage).await.is_ok() || !self.troubles.lock().damaged.is_empty();
            let began = Instant::now();
            let (mut damaged, has_finished) = if has_damage {
                (self.find_damage().await?, false)
            } else {
                self.work(|node| node.scrub_more()).await?
            };
            // A part of the disk that is sound says nothing of the rest.
            if !damaged.is_empty() {
                self.note_damage(&damaged).await?;
            }
            rest = if has_finished && damaged.is_empty() { REST_AFTER_PASS } else { SCRUB_EVERY };
            let started = Instant::now();
            damaged_since = (in_use(&damaged) > 0).then(|| damaged_since.unwrap_or(started));
            if let Some(since) = damaged_since {
                let found =
                    Error::Malformed(format!("data on this disk: {} nodes are damaged", in_use(&damaged)));
                self.report_failure("scrubbing", &found);
                for peer in self.peers() {
                    damaged = self.repair_from(&peer, damaged).await?;
                }
                let has_lasted = started - since >= FAILED_READS_PASS_WITHIN;
                if !damaged.is_empty() && (has_lasted || self.has_wrong_bytes(&damaged).await) {
                    damaged = self.rescue(damaged).await?;
                    let lost = self.work(|node| node.replica.lost_edits()).await?;
                    lost.inspect(|lost| self.report_failure("scrubbing", lost));
                }
                rest = if in_use(&damaged) == 0 { rest } else { ASK_AGAIN_AFTER.max(began.elapsed()) };
            }
            for peer in self.peers() {
                self.ask_for_set_aside(&peer).await?;
            }
            self.write(|node| node.replica.take_back_set_aside()).await?;
            if self.work(|node| node.replica.has_edits_aside()).await? {
                rest = rest.min(ASK_AGAIN_AFTER.max(began.elapsed()));
            }
            was_known = self.view().has_known_damage;
            // Work that keeps failing must not keep the disk busy with checks.
            tokio::time::sleep_until(started + Duration::from_secs(1)).await;
        }
    }

    /// Whether any of the nodes in use can be read, and fails its checksum.
    async fn has_wrong_bytes(&self, damaged: &[Damage]) -> bool {
        let in_use =
            Vec::from_iter(damaged.iter().filter(|damage| is_in_use(damage)).map(|damage| damage.link));
        let is_wrong =
            |node: &Node, link| node.replica.store().check_node(&link).is_err_and(|it| it.is_damage());
        self.work(move |node| in_use.into_iter().any(|link| is_wrong(node, link))).await
    }

    /// Deals with the damage that no peer has mended, the least costly way first, and returns the rest.
    pub(super) async fn rescue(&self, mut damaged: Vec<Damage>) -> Result<Vec<Damage>> {
        let mut rounds = Rounds::default();
        while rounds.is_worth_another(&damaged) {
            let batch = damaged.clone();
            if self.work(move |node| node.replica.mend_alone(&batch)).await? == 0 {
                break;
            }
            damaged = self.find_damage().await?;
        }
        let before = self.replica.store().sequence()?;
        let rescue = move |node: &Node| {
            if damaged.is_empty() {
                return node.replica.take_back_set_aside().map(|()| damaged);
            }
            if damaged.iter().any(|it| crate::tables::ARREARS.key_in(&it.record).is_some()) {
                node.replica.list_arrears_afresh()?;
            }
            unless_damaged(node.replica.set_damaged_packs_aside(&damaged))?;
            unless_damaged(node.replica.rescue_every_branch())?;
            unless_damaged(node.replica.drop_damaged_spares(&damaged)).map(|_| damaged)
        };
        let damaged = self.write(rescue).await?;
        if damaged.is_empty() || self.replica.store().sequence()? == before {
            Ok(damaged)
        } else {
            self.find_damage().await
        }
    }

    /// It includes the damage to what is set aside, which a peer may mend too.
    pub(super) async fn find_damage(&self) -> Result<Vec<Damage>> {
        let verified = self.work(|node| node.replica.store().verify()).await?;
        let damaged = [verified.damaged, verified.set_aside].concat();
        self.note_damage(&damaged).await.map(|()| damaged)
    }

    async fn note_damage(&self, damaged: &[Damage]) -> Result<()> {
        let has_any = in_use(damaged) > 0;
        self.troubles.lock().damaged = damaged.iter().filter(|it| is_in_use(it)).cloned().collect();
        self.work(move |node| node.replica.note_damage(has_any)).await;
        self.refresh().await
    }

    /// Before a depot gives its word, it mends what it can of its known damage from `asker`, which may be about to go.
    pub(in crate::sync) async fn stays_damaged_despite(&self, asker: &Peer) -> Result<bool> {
        let is_noted = || self.work(|node| node.replica.inventory()?.has_known_damage());
        if is_noted().await? {
            // Another process may have found it. A whole fleet may be asking, and one search will do.
            let _turn = self.searching_for_damage.lock().await;
            if is_noted().await? && self.troubles.lock().damaged.is_empty() {
                self.find_damage().await?;
            }
        }
        let mut damaged = self.troubles.lock().damaged.clone();
        if !asker.is_device() {
            damaged = self.repair_from(asker, damaged).await?;
        }
        Ok(in_use(&damaged) > 0)
    }

    /// Fetches what `peer` has of the work that was set aside, so that it is neither lost nor saved again.
    pub(super) async fn ask_for_set_aside(&self, peer: &Peer) -> Result<()> {
        let (mut rounds, mut has_asked) = (Rounds::default(), false);
        loop {
            let damaged = self.work(|node| node.replica.unasked_damage()).await?;
            if !rounds.is_worth_another(&damaged) {
                self.ask_for_lost_history(peer).await?;
                break;
            }
            has_asked = true;
            self.mend_from(peer, &damaged).await?;
        }
        if has_asked && peer.is_depot() {
            self.write(|node| node.replica.note_asked_for_set_aside()).await
        } else {
            Ok(())
        }
    }

    /// Fetches those that `peer` has of the commits and ledgers that damaged packs have lost.
    pub(in crate::sync) async fn ask_for_lost_history(&self, peer: &Peer) -> Result<()> {
        let LostHistory { commits, ledgers } =
            self.work(|node| node.replica.inventory()?.lost_history()).await?;
        for id in commits {
            if let Err(error) = self.fetch_commit(peer, id, Form::Trees, None).await {
                tracing::debug!(?id, peer = peer.name(), %error, "a lost commit was not fetched");
            }
        }
        for root in ledgers {
            if let Err(error) = self.fetch_lost_ledger(peer, root).await {
                tracing::debug!(%root, peer = peer.name(), %error, "a lost ledger was not fetched");
            }
        }
        Ok(())
    }

    async fn fetch_lost_ledger(&self, peer: &Peer, root: Hash) -> Result<()> {
        let reading = self.work(|node| {
            let session = node.replica.session()?;
            current(&session).map(|newest| (vec![session], newest.mainline.ledger))
        });
        let (mut sessions, newest) = reading.await?;
        let ledger = Ledger(self.fetch_tree(peer, root, newest.0, &mut sessions).await?);
        self.write(move |node| {
            let mut batch = Batch::default();
            LEDGERS.keep(&mut batch, &root, ledger);
            sessions[sessions.len() - 1].commit(batch)?;
            node.replica.take_back_packs()
        })
        .await
    }

    /// Mends those of the `damaged` nodes that `peer` has, and says how many that was.
    async fn mend_from(&self, peer: &Peer, damaged: &[Damage]) -> Result<usize> {
        let repair = |some| larch_transfer::repair(self.replica.store(), &peer.caller, some);
        let mut mended = repair(damaged).await?;
        if let (0, Some(device)) = (mended, self.as_device()) {
            // Only the device has its ledger, which names the slice.
            let own = damaged.to_vec();
            if let mended @ 1.. = self.work(move |node| node.replica.mend_alone(&own)).await? {
                return Ok(mended);
            }
            return match device.name_slice_to_mend(peer).await {
                Ok(()) => Ok(repair(damaged).await?),
                // The device's unsent work must still be rescued.
                Err(error) => {
                    tracing::debug!(%error, "the slice is not made again");
                    Ok(0)
                }
            };
        }
        if mended > 0 || !peer.is_depot() {
            return Ok(mended);
        }
        // A commit that the peer has packed has no trees there, until it is asked to lend them.
        for of_record in Vec::from_iter(damaged.chunk_by(|one, other| one.record == other.record)) {
            let Some(id) = COMMITS.key_in(&of_record[0].record) else { continue };
            let lend = Request::Commit { id, whole: true, again: false, as_trees: true, was_cut: false };
            match ask::<Option<Package>>(&peer.caller, &lend).await {
                Ok(Some(_)) => mended += repair(of_record).await?,
                Ok(None) => {}
                Err(error) => tracing::debug!(?id, %error, "a damaged commit is not lent"),
            }
        }
        Ok(mended)
    }

    /// Returns the damage that is left. A damaged node hides any below it, so this goes round until nothing more mends.
    pub(super) async fn repair_from(&self, peer: &Peer, mut damaged: Vec<Damage>) -> Result<Vec<Damage>> {
        let mut rounds = Rounds::default();
        while rounds.is_worth_another(&damaged) {
            match self.mend_from(peer, &damaged).await? {
                0 => break,
                nodes => tracing::info!(nodes, peer = peer.name(), "repaired"),
            }
            damaged = self.find_damage().await?;
        }
        Ok(damaged)
    }
}

#[cfg(test)]
mod tests {
    use larch_tree::{Edit, Tree};

    use super::*;

    #[test]
    fn mending_goes_on_only_while_it_gets_somewhere() {
        let disk = std::sync::Arc::new(larch_store::MemoryDisk::new());
        let environment = crate::Environment { disk, ..Default::default() };
        let replica = crate::Replica::init_in(environment, "/replica".as_ref(), "depot").unwrap();
        let session = replica.session().unwrap();
        let damage = |key: &'static str| {
            let root = Tree::EMPTY.apply(&session, [Ok(Edit::put(key, ""))]).unwrap();
            Damage { link: root.root().unwrap(), root, path: Vec::new(), record: "any".into() }
        };
        let mut rounds = Rounds::default();
        for (keys, goes_on) in
            [(&["a", "b"][..], true), (&["b"], true), (&["c", "d"], true), (&["c", "d"], false)]
        {
            let damaged = Vec::from_iter(keys.iter().copied().map(damage));
            assert_eq!(rounds.is_worth_another(&damaged), goes_on, "{keys:?}");
        }
    }
}
