//! The marks of a revert.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::Itertools;
use larch_records::encoding::encode;
use larch_store::Session;
use larch_tree::{Edit, KeyRange, Tree};
use larch_trust::Role;

use super::{CommitId, Draft, HeldCommit, Mark, Purpose, Selection, Work};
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

impl Withdrawal {
    /// The same, without those commits' writes to the ascending keys.
    pub fn sparing(&self, nodes: &Session, writes: &BTreeMap<Bytes, Vec<CommitId>>) -> Result<Withdrawal> {
        let spared = || writes.iter().map(|(key, ids)| Ok((key.clone(), Mark::Withdraw(ids.clone()))));
        let (marks, standing) =
            (without(nodes, self.marks, spared())?, without(nodes, self.standing, spared())?);
        Ok(Withdrawal { marks, standing, taken_by: self.taken_by })
    }
}

impl Draft<'_> {
    /// What it takes to withdraw those writes of the ascending `targets`.
    pub fn withdrawing(
        &self,
        which: Withdrawing,
        targets: &[HeldCommit],
        selection: &Selection,
    ) -> Result<Withdrawal> {
        let (nodes, ledger, range) = (self.sight.session, self.head.mainline.ledger, &selection.range);
        let mut marks = naming(nodes, which, targets, selection)?;
        let mut standing = marks;
        for target in targets.iter().filter(|_| which == Withdrawing::Writes && !selection.divides_keys()) {
            let hidden = self.hidden_saves(marks, target, selection)?;
            let kept = hidden.iter().filter(|it| it.is_kept).map(|it| &it.key);
            standing = also_naming(nodes, standing, target.id, kept)?;
            marks = also_naming(nodes, marks, target.id, hidden.iter().map(|it| &it.key))?;
        }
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
                let gone = || {
                    let all = later
                        .marks
                        .range(nodes, range.clone())
                        .map_ok(|(key, mark)| (key, Mark::read(&mark)));
                    all.filter_ok(|(_, mark)| mark.targets().iter().any(is_target))
                };
                standing = without(nodes, standing, gone())?;
                if later.commit.certificate.role() == Role::Depot {
                    marks = without(
                        nodes,
                        marks,
                        gone().filter_ok(|(_, mark)| !matches!(mark, Mark::PutBack(_))),
                    )?;
                }
            } else if let Purpose::Reverts(_) = purpose
                && let Some(target) = targets.iter().find(|it| purpose.reverts(it.id))
            {
                // A van has only the ledger's word for other members' commits.
                let all = standing
                    .range(nodes, KeyRange::ALL)
                    .map_ok(|(key, _)| (key, Mark::Withdraw(vec![target.id])));
                standing = without(nodes, standing, all)?;
            }
            if standing.is_empty() {
                return Ok(Withdrawal { marks, standing, taken_by: Some(id) });
            }
        }
        Ok(Withdrawal { marks, standing, taken_by: None })
    }

    /// The ascending keys at which `marks` do not name `target`, but a decision has kept an earlier save or yet may.
    fn hidden_saves(
        &self,
        marks: Tree,
        target: &HeldCommit,
        selection: &Selection,
    ) -> Result<Vec<HiddenSave>> {
        let (nodes, ledger) = (self.sight.session, self.head.mainline.ledger);
        let log = target.save_log(nodes)?;
        if log.count() == 1 {
            return Ok(Vec::new());
        }
        let mut unnamed = Vec::new();
        for saved in log
            .keys(selection.range.clone())
            .filter_ok(|it| it.saves.len() > 1 && !selection.except.contains(&it.key))
        {
            let key = saved?.key;
            let is_named = Mark::of(nodes, marks, &key)?.is_some_and(|it| it.targets().contains(&target.id));
            unnamed.extend((!is_named).then_some(key));
        }
        // A van may have only the ledger's word for a decision, and a device not even that.
        let is_unknown =
            ledger.has_merged(nodes, target.id)? && super::Slice::under(nodes, ledger)?.is_some();
        let mut decisions = Vec::from_iter(is_unknown.then_some(None));
        for later in ledger.purposes_since(nodes, target.ledger).take_while(|_| !unnamed.is_empty()) {
            let (id, _, purpose) = later?;
            if purpose.may_divide(target) {
                decisions.push(self.sight.peek(id)?.map(|it| it.marks));
            }
        }
        for id in self.head.pending_in(&self.sight)?.into_iter().take_while(|_| !unnamed.is_empty()) {
            let later = self.sight.commit(id)?;
            decisions.extend(Purpose::of(&later.commit).may_divide(target).then_some(Some(later.marks)));
        }
        let mut hidden = Vec::new();
        for key in unnamed {
            let may_cut = |marks: &Option<Tree>| -> Result<bool> {
                let Some(marks) = marks else { return Ok(true) };
                let mark = Mark::of(nodes, *marks, &key)?;
                Ok(mark
                    .is_some_and(|it| it.targets().contains(&target.id) && !it.withdraws_all_of(target.id)))
            };
            let is_kept = decisions.iter().map(may_cut).process_results(|mut all| all.contains(&true))?;
            if is_kept || Mark::of(nodes, target.marks, &key)?.is_none() {
                hidden.push(HiddenSave { key, is_kept });
            }
        }
        Ok(hidden)
    }
}

struct HiddenSave {
    key: Bytes,
    /// Whether some decision may have brought it to light already.
    is_kept: bool,
}

/// The withdrawals `marks`, which at the ascending `keys` also name `target`.
fn also_naming<'k>(
    nodes: &Session,
    marks: Tree,
    target: CommitId,
    keys: impl Iterator<Item = &'k Bytes>,
) -> Result<Tree> {
    let widened = keys.map(|key| -> Result<_> {
        let named = Mark::of(nodes, marks, key)?.map_or(Vec::new(), |it| it.targets().to_vec());
        Ok((key.clone(), Mark::Withdraw(named.into_iter().merge([target]).collect())))
    });
    widened.process_results(|widened| Mark::add(nodes, marks, widened))?
}

fn naming(
    nodes: &Session,
    which: Withdrawing,
    targets: &[HeldCommit],
    selection: &Selection,
) -> Result<Tree> {
    let is_plain = which == Withdrawing::Writes;
    let targets = targets.iter().filter(|it| is_plain || !it.marks.is_empty());
    let selected: Vec<_> = targets.map(|it| selection.clone().of(nodes, it)).try_collect()?;
    let mut written = Vec::new();
    for selected in &selected {
        selected.require_whole_splits(|_, _| Ok(false))?;
        written.push(selected.writes()?.filter_map_ok(move |(writes, saves)| {
            let saves = if saves == writes.saves { Vec::new() } else { saves };
            let is_meant = writes.takes_back() != is_plain && (!writes.is_idle() || selection.divides_keys());
            is_meant.then_some((writes.key, writes.commit, saves))
        }));
    }
    let written = written.into_iter().kmerge_by(|left, right| left.as_ref().ok() < right.as_ref().ok());
    written.process_results(|written| {
        let by_key = written.chunk_by(|(key, ..)| key.clone());
        let marks = by_key
            .into_iter()
            .map(|(key, all)| (key, Mark::withdrawing(all.map(|(_, id, saves)| (id, saves)))));
        Mark::add(nodes, Tree::EMPTY, marks)
    })?
}

/// The withdrawals `marks`, less what other marks at those ascending keys have withdrawn.
fn without(
    nodes: &Session,
    marks: Tree,
    gone: impl Iterator<Item = larch_tree::Result<(Bytes, Mark)>>,
) -> Result<Tree> {
    let edits = gone.map(|item| {
        let (key, other) = item?;
        let own = Mark::of(nodes, marks, &key)?.unwrap_or(Mark::Withdraw(Vec::new()));
        let named = own.targets().iter().map(|&id| (id, own.saves_listed(id).to_vec()));
        let is_gone = |(id, saves): &(CommitId, Vec<u32>)| {
            other.withdraws_all_of(*id)
                || !saves.is_empty() && saves.iter().all(|&save| other.withdraws(*id, save))
        };
        let left = Mark::withdrawing(named.filter(|it| !is_gone(it)));
        Ok(Edit { key, value: (!left.targets().is_empty()).then(|| encode(&left)) })
    });
    Ok(marks.apply(nodes, edits)?)
}
