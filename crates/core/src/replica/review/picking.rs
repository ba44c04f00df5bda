//! Bringing withdrawn work back. The commit's other writes have merged, and repeating them would undo later work.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;
use larch_history::past::Past;
use larch_history::saves::SaveLog;
use larch_history::{Change, CommitId, HeldCommit, Mark, Purpose, Sight, Update, Version, Writers};
use larch_records::streams::join;
use larch_store::Session;
use larch_tree::{KeyRange, Tree};

use crate::replica::HeadEdit;
use crate::tables::COMMITS;
use crate::{Error, Result};

/// Which of a commit's writes a cherry-pick repeats.
pub enum Repeated {
    All,
    /// All too. A device holds no rejections, so only what its branch shows can tell that one kept a save.
    OnADevice,
    /// Those that any of `marks` withdraws, and those that differ between the commit's version and mainline `since`.
    Withdrawn {
        marks: Vec<Tree>,
        since: Option<Box<Change>>,
    },
}

impl Repeated {
    pub fn of(edit: &HeadEdit, held: &HeldCommit) -> Result<Repeated> {
        let (session, mainline, id) = (&edit.session, edit.head.mainline, held.id);
        let (mut marks, mut unread, mut decisions) = (Vec::new(), Vec::new(), Vec::new());
        let is_merged = mainline.ledger.has_merged(session, id)?;
        for later in mainline.ledger.purposes_since(session, held.ledger).take_while(|_| is_merged) {
            let (later, summary, purpose) = later?;
            if later.height > id.height && (purpose.may_divide(held) || purpose.reverts(id)) {
                match (COMMITS.get(session, &later)?, purpose) {
                    (Some(it), _) => decisions.push(it),
                    // A van knows only at how many keys another member's commit withdrew writes.
                    (None, Purpose::Rejects(work) | Purpose::RevertsSome(work)) => {
                        unread.push((work.commits == 1).then_some(summary.edits));
                    }
                    (None, _) => return Ok(Repeated::All),
                }
            }
        }
        let pending = edit.pending()?;
        for &later in pending.iter().filter(|_| is_merged || pending.contains(&id)) {
            decisions.extend(
                Some(edit.retained(later)?).filter(|it| Purpose::of(&it.commit) != Purpose::Ordinary),
            );
        }
        if unread.is_empty() && !decisions.iter().any(|it| Purpose::of(&it.commit).may_divide(held)) {
            decisions.clear();
        }
        for decision in decisions {
            marks.extend(Mark::all_targets(session, decision.marks)?.contains(&id).then_some(decision.marks));
        }
        let (since, mut missing) = (Change { before: held.change.after, after: mainline.version }, 0);
        for saved in held.save_log(session)?.keys(KeyRange::ALL).take_while(|_| !unread.is_empty()) {
            missing += u64::from(since.touches(session, &[saved?.key])? == [true]);
        }
        if missing == 0 && marks.is_empty() {
            return Ok(if edit.replica.scope().is_partial()? { Repeated::OnADevice } else { Repeated::All });
        } else if missing > 0 && unread.into_iter().sum::<Option<u64>>() != Some(missing) {
            return Err(Error::Invalid(format!(
                "this van cannot tell which edits of commit {} were rejected or reverted; cherry-pick it on a depot",
                id.short()
            )));
        }
        Ok(Repeated::Withdrawn { marks, since: (missing > 0).then(|| since.into()) })
    }

    /// The commit's `updates`. Where the branch shows a save that a decision kept, they lead on from that.
    pub fn after_kept_saves<'a, I: Iterator<Item = Result<Update>>>(
        &self,
        session: &'a Session,
        log: SaveLog<'a>,
        shown: Version,
        updates: I,
    ) -> impl Iterator<Item = Result<Update>> + use<'a, I> {
        let may_be_cut = !matches!(self, Repeated::All) && log.count() > 1;
        let saved = may_be_cut.then(|| log.keys(KeyRange::ALL)).into_iter().flatten();
        let kept = saved.filter_ok(|it| it.saves.len() > 1).map(move |saved| -> Result<_> {
            let saved = saved?;
            let (old, new) = (shown.state(session, &saved.key)?, log.state_before(&saved, log.count())?);
            let drafts = saved.saves[1..].iter().map(|&save| log.state_before(&saved, save));
            let is_kept = old != new && drafts.process_results(|mut all| all.contains(&old))?;
            Ok(is_kept.then_some(Update { key: saved.key, old, new }))
        });
        join(kept.flatten_ok(), updates, |left, right| left.key.cmp(&right.key)).map_ok(|it| it.into_left())
    }

    pub fn includes(&self, session: &Session, held: &HeldCommit, key: &Bytes) -> Result<bool> {
        let Repeated::Withdrawn { marks, since } = self else { return Ok(true) };
        let found = marks.iter().map(|&it| Mark::of(session, it, key)).flatten_ok();
        let differs = since.as_ref().map(|it| it.touches(session, std::slice::from_ref(key))).transpose()?;
        Ok(differs == Some(vec![true])
            || found
                .map(|it| held.loses_to(session, key, &it?))
                .process_results(|mut all| all.contains(&true))?)
    }
}

/// Finds the keys that have been written since a commit of the branch. The value cannot tell, since a correction may
/// have set it to just what the commit found.
pub struct LaterWrites {
    /// A van has only its own commits.
    merged: Option<Past>,
    others: Writers,
    fresh: Vec<HeldCommit>,
}

/// What has become of one of a commit's keys since.
#[derive(Clone, Copy, PartialEq)]
pub enum Since {
    Nothing,
    /// The commit's write has been withdrawn, and no other stands.
    Withdrawn,
    /// A write stands that the commit had not seen.
    Rewritten,
}

impl LaterWrites {
    /// `None` if the branch does not have `held`.
    pub fn after(edit: &HeadEdit, held: &HeldCommit) -> Result<Option<LaterWrites>> {
        let (session, ledger, mut others) = (&edit.session, edit.head.mainline.ledger, edit.pending()?);
        if !others.contains(&held.id) && !ledger.has_merged(session, held.id)? {
            return Ok(None);
        }
        let sight = Sight::new(session, &edit.fresh).within(ledger);
        let merged = edit.replica.is_depot().then(|| Past::merged(&sight, ledger)).transpose()?;
        for later in ledger.purposes_since(session, held.ledger).take_while(|_| merged.is_none()) {
            let (id, ..) = later?;
            others.extend(COMMITS.has(session, &id)?.then_some(id));
        }
        Ok(Some(LaterWrites { merged, others: Writers::direct(&sight, others)?, fresh: edit.fresh.clone() }))
    }

    pub fn since(&self, session: &Session, held: &HeldCommit, sorted_keys: &[Bytes]) -> Result<Vec<Since>> {
        let sight =
            Sight::new(session, &self.fresh).within(crate::replica::current(session)?.mainline.ledger);
        let merged = self.merged.as_ref().map(|it| it.writers(&sight, sorted_keys)).transpose()?;
        let merged = merged.into_iter().flatten().chain(std::iter::repeat_with(BTreeSet::new));
        let stands = |(key, mut writers, others): (&Bytes, BTreeSet<CommitId>, Vec<CommitId>)| {
            let (mut unseen, mut marks) = (Vec::new(), Vec::new());
            writers.extend(others);
            for id in writers.into_iter().filter(|id| *id != held.id) {
                if sight.saw(held.id, id)? {
                    continue;
                }
                let later = sight.commit(id)?;
                let Some(mark) = Mark::of(session, later.marks, key)?.filter(|it| !it.targets().is_empty())
                else {
                    unseen.push(id);
                    continue;
                };
                // A van's revert that changed nothing shows that some other member had replaced the write.
                if self.merged.is_none()
                    && mark == Mark::Withdraw(vec![held.id])
                    && Purpose::of(&later.commit).rejected().is_none()
                    && later.change.touches(session, std::slice::from_ref(key))? == [false]
                {
                    return Ok(Since::Rewritten);
                }
                // A commit whose saves cancelled out is not among the writers, but the mark may keep one of those.
                for &cut in mark.targets().iter().filter(|it| **it != held.id && !mark.withdraws_all_of(**it))
                {
                    unseen.extend((!sight.saw(held.id, cut)?).then_some(cut));
                }
                marks.push(mark);
            }
            // Alone, a put-back is the withdrawal that the pick repairs. Beside a revert it is a correction.
            let naming = marks.iter().filter(|it| it.targets().contains(&held.id));
            let is_corrected = !naming.clone().map(|it| matches!(it, Mark::PutBack(_))).all_equal();
            if is_corrected || unseen.into_iter().any(|id| !marks.iter().any(|it| it.withdraws_all_of(id))) {
                return Ok(Since::Rewritten);
            }
            let losses = naming.map(|it| held.loses_to(session, key, it));
            Ok(if losses.process_results(|mut all| all.contains(&true))? {
                Since::Withdrawn
            } else {
                Since::Nothing
            })
        };
        itertools::izip!(sorted_keys, merged, self.others.of(&sight, sorted_keys)?).map(stands).collect()
    }
}
