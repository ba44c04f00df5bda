//! A rejection that meets work which another depot has let through without it.
//!
//! No depot can hold that work again, or the rejection: each is in a mainline that later work rests on. But the rejection
//! can uncover earlier saves that no review has counted, and operators must then be told.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use larch_history::{CommitId, HeldCommit, Mark, State, Update, Writers};
use larch_tree::KeyRange;

use super::ReviewPolicy;
use super::evidence::{Evidence, Write};
use super::holding::KnownLedger;
use super::limits::Load;
use super::rejections::Rejection;
use crate::Result;
use crate::replica::commits::Commits;

const KEYS_PER_LOOK: usize = 4096;

impl Evidence<'_> {
    /// The rejections that uncover more than `policy` lets through, once the `ready` commits merge. `read_ledgers` gives what
    /// mainline lacks of each ledger that another depot has had.
    pub(super) fn uncovering(
        &self,
        policy: &ReviewPolicy,
        ready: &BTreeSet<CommitId>,
        read_ledgers: impl Fn() -> Result<Vec<KnownLedger>>,
    ) -> Result<BTreeSet<CommitId>> {
        let (all, mut found) = (Commits::rejections(self.sight.session)?, BTreeSet::new());
        for &id in all.iter().filter(|id| ready.contains(id)) {
            let late = self.sight.commit(id)?;
            let Some(&target) = self.targets_of(&late)?.first() else { continue };
            let lacks_it =
                |it: &KnownLedger| it.is_trusted && it.commits.contains(&target) && !it.commits.contains(&id);
            if self.sight.has_merged(late.ledger, target)?
                || !self.sight.has_merged(self.mainline.ledger, target)?
                    && !read_ledgers()?.iter().any(lacks_it)
            {
                continue;
            }
            let Some(first) = self.sight.find(target)? else { continue };
            let run = self.unaware_of(&late, first.author(), ready)?;
            let mut rejections =
                self.rejections_over(&run.iter().map(|it| &**it).collect_vec(), &all, ready)?;
            rejections.retain(|it| it.is_in_force);
            let load = self.uncovered(&run, &rejections, id)?;
            if policy.may_hold(load, self.keys_before(&first))
                || policy.members.contains(first.author()) && load != Load::default()
            {
                // Each depot finds the other's rejection late, and both must name the same one.
                found.extend(rejections.iter().map(|it| it.held.id).max());
            }
        }
        Ok(found)
    }

    /// The merged and `ready` commits of `author` that the rejection's mainline lacked, and that had not heard of it.
    fn unaware_of(
        &self,
        rejection: &HeldCommit,
        author: &str,
        ready: &BTreeSet<CommitId>,
    ) -> Result<Vec<Arc<HeldCommit>>> {
        let merged = self.mainline.ledger.purposes_since(self.sight.session, rejection.ledger);
        let merged = merged.filter_map_ok(|(id, summary, _)| (summary.author == author).then_some(id));
        let mut run = Vec::new();
        for id in &merged.collect::<Result<BTreeSet<_>>>()? | ready {
            if let Some(held) = self.sight.find(id)?.filter(|it| it.author() == author)
                && !self.sight.saw(id, rejection.id)?
            {
                run.push(held);
            }
        }
        Ok(run)
    }

    /// The writes of the `run` that stand only because of the `rejections`. It is nothing unless the `late` one adds some.
    fn uncovered(&self, run: &[Arc<HeldCommit>], rejections: &[Rejection], late: CommitId) -> Result<Load> {
        let (session, ids) = (self.sight.session, BTreeSet::from_iter(run.iter().map(|it| it.id)));
        let (writers, mut load, mut is_news) =
            (Writers::direct(&self.sight, ids.clone())?, Load::default(), false);
        let keys =
            rejections.iter().map(|it| it.held.marks.range(session, KeyRange::ALL).map_ok(|(key, _)| key));
        let keys = keys.kmerge_by(|left, right| left.as_ref().ok() < right.as_ref().ok());
        for batch in &keys
            .dedup_by(|left, right| matches!((left, right), (Ok(a), Ok(b)) if a == b))
            .chunks(KEYS_PER_LOOK)
        {
            let keys: Vec<_> = batch.try_collect()?;
            for (key, writers) in keys.iter().zip(writers.of(&self.sight, &keys)?) {
                let marks_of = |has_late: bool| -> Result<Vec<Mark>> {
                    let counted = rejections.iter().filter(|it| has_late || it.held.id != late);
                    counted.map(|it| Mark::of(session, it.held.marks, key)).flatten_ok().collect()
                };
                let marks = marks_of(true)?;
                // A commit whose saves to the key cancelled out is not among its writers.
                let named = marks.iter().flat_map(Mark::targets).copied().filter(|id| ids.contains(id));
                let writers = BTreeSet::from_iter(named.chain(writers));
                let Some((old, new)) = self.net_write(&writers, key, &marks)? else { continue };
                let differs = |marks: &[Mark]| -> Result<bool> {
                    Ok(self.net_write(&writers, key, marks)?.is_none_or(|(_, other)| other != new))
                };
                if differs(&[])? {
                    is_news = is_news || differs(&marks_of(false)?)?;
                    load = load.plus(Write::new(Update { key: key.clone(), old, new }, None).effect.into());
                }
            }
        }
        Ok(if is_news { load } else { Load::default() })
    }

    /// The key's state before one crew's `writers`, and after their last save that `marks` leave, if those differ.
    fn net_write(
        &self,
        writers: &BTreeSet<CommitId>,
        key: &Bytes,
        marks: &[Mark],
    ) -> Result<Option<(State, State)>> {
        let (mut old, mut new) = (None, None);
        for &id in writers {
            let Some(writes) = self.sight.commit(id)?.writes_to(self.sight.session, key)? else { continue };
            let standing = writes.standing_despite(marks);
            if standing > 0 {
                new = Some(writes.state_after(standing)?);
            }
            old.get_or_insert(writes.old);
        }
        Ok(old.zip(new).filter(|(old, new)| old != new))
    }
}
