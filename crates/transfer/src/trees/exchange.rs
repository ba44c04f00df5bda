//! One request about some gaps, and what its reply means for the receiver.

use std::{ops::Range, sync::Arc, time::Duration};

use itertools::Itertools;
use larch_net::{Caller, work};
use larch_store::Session;
use larch_tree::{Edit, Hash, Node, Nodes, Place, Tree};
use serde::de::DeserializeOwned;
use tokio::{sync::Semaphore, time::Instant};

use super::{
    effort::Wish,
    gap::{Gap, Listing},
    length,
    shipment::{self, Shipped},
    wire::{self, Ask, Compare, Compared, LargeValue, Opened, Probe, Request, require},
    wire::{MAX_ITEMS, OVERHEAD},
};
use crate::{Error, Result};

/// What a request needs. It is the same for all that start together.
#[derive(Clone)]
pub struct Exchange {
    pub peer: Caller,
    pub session: Session,
    pub wanted: Hash,
    /// The tree whose ranks the gaps hold.
    pub base: Tree,
    /// The parts of large values that have arrived.
    pub staged: Tree,
    pub keep: bool,
    pub wish: Wish,
    pub cores: Arc<Semaphore>,
}

/// What one reply settled and what it left open.
#[derive(Default)]
pub struct Outcome {
    /// The size of the wanted tree, from the first reply.
    pub total: Option<u64>,
    /// Also from that, how many keys each of its parents of leaves has, if the server shares those.
    pub parents: Vec<u64>,
    pub gaps: Vec<Gap>,
    /// Ranks in the base of entries that the wanted tree lacks.
    pub removed: Vec<Range<u64>>,
    pub entries: Vec<Edit>,
    /// Values to fetch in parts, by rank.
    pub large: Vec<(u64, LargeValue)>,
    /// Parts of a large value, as edits to the staged tree.
    pub parts: Vec<Edit>,
    /// The mean weight of the entries, if any came.
    pub entry_weight: Option<u64>,
    pub wire_bytes: u64,
    /// How long its entries took to decode, if the server was free to use the strong codec.
    pub decoding: Option<Duration>,
}

impl Exchange {
    /// Compares `gaps`, which ascend and have one level. With none, it opens the transfer.
    pub async fn compare(&self, mut gaps: Vec<Gap>, salt: u32, budget: u64) -> Result<Outcome> {
        let (session, base, wanted) = (self.session.clone(), self.base, self.wanted);
        let opening = gaps.is_empty().then_some(base.len());
        gaps.extend(opening.map(|_| Gap::whole(base)));
        let list = move |gap: Gap| gap.list(&session, base, salt).map(|own| (gap, own));
        let mut listed: Vec<(Gap, Listing)> =
            self.compute(|| gaps.into_iter().map(list).try_collect()).await?;

        let mut end = 0;
        let probes = listed.iter().map(|(gap, own)| {
            let skip = gap.theirs.start - std::mem::replace(&mut end, gap.theirs.end);
            Probe { skip, keys: length(&gap.theirs), summary: own.summary.clone() }
        });
        let ask = Compare {
            opening,
            level: listed[0].0.level,
            salt,
            budget,
            wish: self.wish,
            probes: probes.collect(),
        };
        let (mut reply, wire_bytes): (Compared, _) = self.call(Ask::Compare(ask)).await?;

        let (session, wish) = (self.session.clone(), self.wish);
        self.compute(move || {
            let parents = reply.opened.as_mut().map(|it| std::mem::take(&mut it.parents)).unwrap_or_default();
            let total =
                opening.map(|held| open(&mut listed[0], reply.opened.take(), wanted, held)).transpose()?;
            let started = Instant::now();
            let outcome = digest(&session, base, listed, reply, budget)?;
            Ok(Outcome {
                total,
                parents,
                wire_bytes,
                decoding: (wish != Wish::Fast).then(|| started.elapsed()),
                ..outcome
            })
        })
        .await
    }

    pub async fn call<T: DeserializeOwned>(&self, ask: Ask) -> Result<(T, u64)> {
        wire::call(&self.peer, &Request { root: self.wanted, keep: self.keep, ask }).await
    }

    /// Runs `task` when a core is free.
    pub async fn compute<T: Send + 'static>(&self, task: impl FnOnce() -> T + Send + 'static) -> T {
        let _core = self.cores.acquire().await;
        work(task).await
    }
}

/// Completes the first gap from the first reply, and returns the size of the wanted tree.
fn open((gap, own): &mut (Gap, Listing), opened: Option<Opened>, wanted: Hash, held: u64) -> Result<u64> {
    let opened = opened.ok_or(Error::Protocol("the first reply lacks the tree's size"))?;
    if wire::needs_proof(opened.keys, held) {
        let root = opened.root.and_then(|root| Node::from_canonical(root).ok());
        let root = root.map(|root| root.link(Place::default()));
        require(
            root.is_some_and(|root| (root.hash, root.count) == (wanted, opened.keys)),
            "the tree's size is false",
        )?;
    }
    require(opened.keys > 0, "the tree's size is false")?;
    gap.theirs = 0..opened.keys;
    if let Some(level) = opened.level {
        (gap.level, *own) = (level, Listing::default());
    }
    Ok(opened.keys)
}

fn digest(
    nodes: &dyn Nodes,
    base: Tree,
    listed: Vec<(Gap, Listing)>,
    reply: Compared,
    budget: u64,
) -> Result<Outcome> {
    require((1..=listed.len()).contains(&reply.verdicts.len()), "a reply has the wrong number of verdicts")?;
    let stretches = reply.verdicts.iter().flatten().map(|verdict| verdict.stretches.len()).sum::<usize>();
    require(stretches <= (budget / OVERHEAD) as usize + MAX_ITEMS, "a reply has too many stretches")?;
    let shipped = shipment::unload(nodes, reply.shipment, budget)?;
    // Every other answer lowers a level, uses up a try or removes entries, so the transfer must end.
    let (first, _) = &listed[0];
    require(!first.ours.is_empty() || first.level > 0 || !shipped.is_empty(), "a reply has no entries")?;
    let entry_weight = shipped.iter().map(Shipped::weight).sum::<u64>().checked_div(shipped.len() as u64);
    let mut outcome =
        Outcome { entry_weight, entries: Vec::with_capacity(shipped.len()), ..Outcome::default() };
    let (mut shipped, mut verdicts) = (shipped.into_iter(), reply.verdicts.into_iter());

    for (gap, own) in listed {
        match verdicts.next() {
            None => outcome.gaps.push(gap),
            Some(None) => outcome.gaps.push(gap.again()?),
            Some(Some(verdict)) => match gap.narrow(nodes, base, &own, &verdict)? {
                Some(narrower) if gap.level == 0 => {
                    narrower.into_iter().for_each(|gap| outcome.fill(gap, &mut shipped))
                }
                Some(narrower) => narrower.into_iter().for_each(|gap| outcome.descend(gap)),
                None => {
                    // The entries that came for a false match are of no use.
                    for stretch in &verdict.stretches {
                        shipped.by_ref().take(stretch.keys as usize).for_each(drop);
                    }
                    outcome.gaps.push(gap.again()?);
                }
            },
        }
    }
    require(shipped.next().is_none(), "a reply has entries that belong nowhere")?;
    Ok(outcome)
}

impl Outcome {
    /// Keeps a gap between nodes for the next round, unless one side is empty and needs no comparing.
    fn descend(&mut self, gap: Gap) {
        if gap.ours.is_empty() || gap.theirs.is_empty() {
            self.fill(gap, &mut std::iter::empty());
        } else {
            self.gaps.push(gap);
        }
    }

    /// Replaces our entries in a gap with theirs, as far as those have come.
    fn fill(&mut self, mut gap: Gap, shipped: &mut impl Iterator<Item = Shipped>) {
        self.removed.extend((!gap.ours.is_empty()).then_some(gap.ours));
        for entry in shipped.take(length(&gap.theirs) as usize) {
            match entry {
                Shipped::Whole(edit) => self.entries.push(edit),
                Shipped::Large(value) => self.large.push((gap.theirs.start, value)),
            }
            gap.theirs.start += 1;
        }
        self.gaps.extend((!gap.theirs.is_empty()).then(|| Gap::missing(gap.theirs)));
    }
}
