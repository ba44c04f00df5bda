//! The marks of a revert.

use bytes::Bytes;
use itertools::Itertools;
use larch_records::encoding::encode;
use larch_store::Session;
use larch_tree::{Edit, KeyRange, Tree};
use larch_trust::Role;

use super::{CommitId, Draft, HeldCommit, Mark, Purpose, Work};
use crate::Result;

/// Which of a commit's writes are meant.
#[derive(Clone, Copy, PartialEq)]
pub enum Withdrawing {
    /// Those that give a key a value, or delete it.
    Writes,
    /// Its put-backs and reverts. Only a commit whose purpose is [`Purpose::Rejects`] cancels those.
    Withdrawals,
}

pub struct Withdrawal {
    /// Names every write that is meant, unless a depot has reverted or rejected it. Any other withdrawal may yet be
    /// cancelled or doubted.
    pub marks: Tree,
    /// Names only those that stand now.
    pub standing: Tree,
    /// If other commits have left none standing, the one that took the last.
    pub taken_by: Option<CommitId>,
}

impl Draft<'_> {
    /// What it takes to withdraw those writes of the ascending `targets` in `range`.
    pub fn withdrawing(
        &self,
        which: Withdrawing,
        targets: &[HeldCommit],
        range: &KeyRange,
    ) -> Result<Withdrawal> {
        let (nodes, ledger) = (self.sight.session, self.head.mainline.ledger);
        let mut marks = naming(nodes, which, targets, range)?;
        for target in targets.iter().filter(|_| which == Withdrawing::Writes) {
            marks = self.with_kept_saves(marks, target, range)?;
        }
        let mut standing = marks;
        let Some(lowest) = targets.first().filter(|_| !marks.is_empty()) else {
            return Ok(Withdrawal { marks, standing, taken_by: None });
        };
        let merged = super::past::may_write(&self.sight, ledger, marks, lowest.id.height)?;
        let pending = self.head.pending_in(&self.sight)?.into_iter();
        let pending = pending.map(|id| Ok((id, Purpose::of(&self.sight.commit(id)?.commit))));
        let is_target = |id: &CommitId| targets.binary_search_by_key(id, |it| it.id).is_ok();
        let mut rejected: Vec<Work> = Vec::new();
        for later in pending.chain(merged) {
            let (id, purpose) = later?;
            // A withdrawal that may have been rejected is made again, which does no harm if it stands.
            let summary = if rejected.is_empty() { None } else { ledger.summary(nodes, id)? };
            let names = |author: &str| rejected.iter().any(|work| work.may_include(author, id));
            if summary.is_some_and(|it| names(&it.author))
                || which == Withdrawing::Withdrawals && purpose.rejected().is_none()
            {
                continue;
            }
            rejected.extend(purpose.rejected().cloned());
            if let Some(later) = self.sight.peek(id)? {
                let all = later.marks.range(nodes, range.clone());
                let gone = all.map_ok(|(key, mark)| (key, wholly_withdrawn(&Mark::read(&mark)).to_vec()));
                standing = without(nodes, standing, gone.filter_ok(|(_, ids)| ids.iter().any(is_target)))?;
                if later.commit.certificate.role() == Role::Depot {
                    let all = later.marks.range(nodes, range.clone());
                    let gone = all.filter_map_ok(|(key, mark)| match Mark::read(&mark) {
                        Mark::Withdraw(ids) if ids.iter().any(is_target) => Some((key, ids)),
                        _ => None,
                    });
                    marks = without(nodes, marks, gone)?;
                }
            } else if let Purpose::Reverts(_) = purpose
                && let Some(target) = targets.iter().find(|it| purpose.reverts(it.id))
            {
                // A van has only the ledger's word for other members' commits.
                let all = standing.range(nodes, KeyRange::ALL).map_ok(|(key, _)| (key, vec![target.id]));
                standing = without(nodes, standing, all)?;
            }
            if standing.is_empty() {
                return Ok(Withdrawal { marks, standing, taken_by: Some(id) });
            }
        }
        Ok(Withdrawal { marks, standing, taken_by: None })
    }

    /// `marks`, also naming `target` where its change has no plain write, but a rejection may have kept an earlier save.
    fn with_kept_saves(&self, marks: Tree, target: &HeldCommit, range: &KeyRange) -> Result<Tree> {
        let (nodes, ledger) = (self.sight.session, self.head.mainline.ledger);
        let log = target.save_log(nodes)?;
        if log.count() == 1
            || target.commit.certificate.role() != Role::Van
            || !ledger.has_merged(nodes, target.id)?
        {
            return Ok(marks);
        }
        let mut unnamed = Vec::new();
        for saved in log.keys(range.clone()).filter_ok(|it| it.saves.len() > 1) {
            let key = saved?.key;
            let named = Mark::of(nodes, marks, &key)?.map_or(Vec::new(), |it| it.targets().to_vec());
            unnamed.extend((!named.contains(&target.id)).then_some((key, named)));
        }
        // A van may have only the ledger's word for a rejection, and a device not even that.
        let mut rejections = Vec::from_iter(super::Slice::under(nodes, ledger)?.map(|_| None));
        for later in ledger.purposes_since(nodes, target.ledger).take_while(|_| !unnamed.is_empty()) {
            let (id, _, purpose) = later?;
            if purpose.rejected().is_some_and(|it| it.may_include(target.author(), target.id)) {
                rejections.push(self.sight.peek(id)?.map(|it| it.marks));
            }
        }
        let mut widened = Vec::new();
        for (key, named) in unnamed {
            let may_cut = |marks: &Option<Tree>| -> Result<bool> {
                let Some(marks) = marks else { return Ok(true) };
                Ok(
                    matches!(Mark::of(nodes, *marks, &key)?, Some(Mark::Cut(ids, _)) if ids.first() == Some(&target.id)),
                )
            };
            if rejections.iter().map(may_cut).process_results(|mut all| all.contains(&true))? {
                widened.push((key, Mark::Withdraw(named.into_iter().merge([target.id]).collect())));
            }
        }
        Mark::add(nodes, marks, widened)
    }
}

fn wholly_withdrawn(mark: &Mark) -> &[CommitId] {
    mark.targets().get(usize::from(matches!(mark, Mark::Cut(..)))..).unwrap_or_default()
}

fn naming(nodes: &Session, which: Withdrawing, targets: &[HeldCommit], range: &KeyRange) -> Result<Tree> {
    let is_plain = which == Withdrawing::Writes;
    let written = targets.iter().filter(|it| is_plain || !it.marks.is_empty()).map(|target| {
        let writes = target.writes(nodes, range.clone());
        writes.filter_map_ok(move |(key, _, gone)| (gone.is_empty() == is_plain).then_some((key, target.id)))
    });
    let written = written.kmerge_by(|left, right| left.as_ref().ok() < right.as_ref().ok());
    written.process_results(|written| {
        let by_key = written.chunk_by(|(key, _)| key.clone());
        let marks = by_key.into_iter().map(|(key, all)| (key, Mark::Withdraw(all.map(|it| it.1).collect())));
        Mark::add(nodes, Tree::EMPTY, marks)
    })?
}

/// The withdrawals `marks`, less those commits at those ascending keys.
fn without(
    nodes: &Session,
    marks: Tree,
    gone: impl Iterator<Item = larch_tree::Result<(Bytes, Vec<CommitId>)>>,
) -> Result<Tree> {
    let edits = gone.map(|item| {
        let (key, gone) = item?;
        let mut left = Mark::of(nodes, marks, &key)?.map_or(Vec::new(), |mark| mark.targets().to_vec());
        left.retain(|id| !gone.contains(id));
        Ok(Edit { key, value: (!left.is_empty()).then(|| encode(&Mark::Withdraw(left))) })
    });
    Ok(marks.apply(nodes, edits)?)
}
