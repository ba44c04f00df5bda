//! Damage at a lone depot, whose newest nodes are nowhere else.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};

use bytes::Bytes;
use itertools::Itertools;
use larch_store::{Batch, Damage, Salvaged, Session};
use larch_tree::{Link, Nodes, Tree};

use super::super::commits::is_readable;
use super::super::ranges::{around, damage_in, unreadable};
use super::super::{unless_damaged, updates_in};
use crate::history::{Change, HeldCommit, Mainline, Retained, Update, Version, integrate};
use crate::replica::{commit_if_any, held};
use crate::streams::batches;
use crate::tables::{COMMITS, INBOX, MAINLINE, RETAINED, RUNS, if_damaged};
use crate::{Replica, Result};

impl Replica {
    /// Mends what it can. If that is not enough, it gives the commit of the store from which the log must be doubted.
    pub(in crate::replica) fn salvage_nodes(&self, salvaged: &mut Salvaged) -> Result<Option<u64>> {
        if self.roster(&self.session()?)?.depots().nth(1).is_some() {
            return Ok(None);
        }
        let mut damaged = self.store().verify()?.damaged;
        while self.remake_commits(&damaged)? {
            (salvaged.mended_nodes, damaged) = (true, self.store().verify()?.damaged);
        }
        if damaged.is_empty() {
            return Ok(None);
        }
        // Mending ends the log, which can then no longer be cut. A stretch that took whole nodes is seldom mainline's alone.
        if salvaged.lost_nodes
            && damaged.iter().any(|damage| !if_damaged(&damage.record).is_spare())
            && let Some(first) = self.store().first_commit_with_damage(&damaged)?
        {
            return Ok(Some(first));
        }
        let mut needed = self.remake_mainlines(salvaged)?;
        damaged = self.store().verify()?.damaged;
        needed.extend(self.in_own_merged_commits(&damaged)?);
        if !needed.is_empty()
            && let Some(first) = self.store().first_commit_with_damage(&needed)?
        {
            return Ok(Some(first));
        }
        let mut tried = HashSet::new();
        while tried.insert(links(&damaged)) && self.store().mend_from_within(&damaged)? > 0 {
            (salvaged.mended_nodes, damaged) = (true, self.store().verify()?.damaged);
        }
        salvaged.lost_nodes |= !damaged.is_empty();
        self.drop_damaged_spares(&damaged).map(|()| None)
    }

    /// Every van asks for a second copy of those, so none can finish a sync while one is damaged.
    fn in_own_merged_commits(&self, damaged: &[Damage]) -> Result<Vec<Damage>> {
        let (session, mut found) = (self.session()?, Vec::new());
        for damage in damaged {
            if let Some(id) = COMMITS.key_in(&damage.record)
                && !INBOX.has(&session, &id)?
                && let held = held(&session, id)?
                && (held.author(), &*held.commit.summary.branch) == (self.name(), self.default_branch())
            {
                found.push(damage.clone());
            }
        }
        Ok(found)
    }

    /// Mends the retained mainlines, newest first. Returns the damage to the current one, if that cannot be mended.
    fn remake_mainlines(&self, salvaged: &mut Salvaged) -> Result<Vec<Damage>> {
        let (all, record) = (newest_first(&self.session()?)?, MAINLINE.name(&()).into());
        let (mut sound, mut tried) = (None, HashSet::new());
        for (position, retained) in all.iter().enumerate() {
            // A mended node may show others below it.
            loop {
                let session = self.store().session_for_reading()?;
                let pairs = trees(sound.unwrap_or_default()).zip(trees(retained.mainline));
                let damaged = pairs.map(|(base, tree)| damage_in(&session, base, tree, &record));
                let damaged: Vec<_> = damaged.flatten_ok().try_collect()?;
                if damaged.is_empty() {
                    sound = Some(retained.mainline);
                    break;
                }
                let is_new = tried.insert(links(&damaged));
                let merge = || merged_again(&session, retained, &all[position + 1..], &damaged);
                match is_new.then(merge).transpose()?.flatten() {
                    Some(nodes) => self.store().mend_many(damaged.iter().zip(nodes))?,
                    None if sound.is_none() => return Ok(damaged),
                    None => break,
                }
                salvaged.mended_nodes = true;
            }
        }
        Ok(Vec::new())
    }

    /// Makes the changes of merged commits again from the steps that merged them. Says whether it made any.
    fn remake_commits(&self, damaged: &[Damage]) -> Result<bool> {
        let (session, mut batch) = (self.session()?, Batch::default());
        for id in damaged.iter().filter_map(|damage| COMMITS.key_in(&damage.record)).unique() {
            let held = held(&session, id)?;
            if !held.commit.bulk
                && !is_readable(&session, &held)?
                && let Some(change) = unless_damaged(change_in_its_step(&session, &held))?.flatten()
                && change == held.change
                && let made = (HeldCommit { change, ..held })
                && is_readable(&session, &made)?
            {
                COMMITS.set(&mut batch, &id, &made);
            }
        }
        let has_any = !batch.is_empty();
        commit_if_any(&session, batch).map(|()| has_any)
    }
}

/// The commit's change, where what its step did stands in for the part that cannot be read. It may be wrong.
fn change_in_its_step(session: &Session, commit: &HeldCommit) -> Result<Option<Change>> {
    let mut step = None;
    for (new, old) in newest_first(session)?.into_iter().map(|it| it.mainline).tuple_windows() {
        if !old.ledger.has_merged(session, commit.id)? {
            step = Some((old, new));
            break;
        }
    }
    let Some((old, new)) = step else { return Ok(None) };
    let mut others = Vec::new();
    for id in old.ledger.difference(session, new.ledger)?.gained.into_iter().filter(|id| *id != commit.id) {
        others.extend(COMMITS.get(session, &id)?.map(|held| held.change));
    }
    let in_version = |version| unreadable(session, Version::default(), version);
    let mut gaps = [in_version(commit.change.before)?, in_version(commit.change.after)?].concat();
    gaps.sort();
    let mut made = Change::default();
    for range in around(&gaps) {
        for batch in batches(updates_in(session, commit.change, range)?, Update::weight) {
            made = made.with(session, &batch?)?;
        }
    }
    for gap in gaps {
        let merged = updates_in(session, Change { before: old.version, after: new.version }, gap.keys())?;
        for batch in batches(merged, Update::weight) {
            let mut batch = batch?;
            for other in &others {
                let keys = batch.iter().map(|update| update.key.clone()).collect_vec();
                let mut is_others = other.touches(session, &keys)?.into_iter();
                batch.retain(|_| is_others.next() == Some(false));
            }
            made = made.with(session, &batch)?;
        }
    }
    Ok(Some(made))
}

fn newest_first(session: &Session) -> Result<Vec<Retained>> {
    let retained: Vec<_> = RETAINED.all(session).map_ok(|(_, retained)| retained).try_collect()?;
    Ok(retained.into_iter().sorted_by_key(|it| Reverse(it.number)).collect())
}

fn links(damaged: &[Damage]) -> Vec<Link> {
    damaged.iter().map(|damage| damage.link).collect()
}

fn trees(mainline: Mainline) -> impl Iterator<Item = Tree> {
    mainline.version.trees().into_iter().chain([mainline.ledger.0])
}

/// The `damaged` nodes of `target`, as merging its last commits into an `earlier` mainline makes them.
fn merged_again(
    session: &Session,
    target: &Retained,
    earlier: &[Retained],
    damaged: &[Damage],
) -> Result<Option<Vec<Bytes>>> {
    // Each try merges all that came after its start, so they go back in doubling steps.
    let starts = (1usize..).zip(earlier).filter(|(back, _)| back.is_power_of_two() || *back == earlier.len());
    for (_, start) in starts {
        let merge = || {
            // The index lists each step's commits, and the ledger may be what is damaged.
            let mut commits = BTreeMap::new();
            for number in start.number + 1..=target.number {
                for id in RUNS.get(session, &!number)?.into_iter().flat_map(|run| run.commits) {
                    if !start.mainline.ledger.has_merged(session, id)? {
                        commits.insert(id, held(session, id)?);
                    }
                }
            }
            let (made, _) = integrate(session, start.mainline, &commits.into_values().collect_vec())?;
            damaged.iter().map(|damage| node_in(session, made, damage)).collect()
        };
        match unless_damaged(merge()) {
            Ok(Some(Some(nodes))) => return Ok(Some(nodes)),
            Ok(_) | Err(crate::Error::MissingChange(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(None)
}

fn node_in(session: &Session, mainline: Mainline, damage: &Damage) -> Result<Option<Bytes>> {
    let mut link = trees(mainline).find(|tree| *tree == damage.root).and_then(|tree| tree.root());
    for &step in &damage.path {
        let parent = link.map(|link| session.read(&link)).transpose()?;
        link = parent.and_then(|parent| parent.children().nth(step as usize));
    }
    Ok(link.map(|link| session.read(&link)).transpose()?.map(|node| node.canonical().clone()))
}
