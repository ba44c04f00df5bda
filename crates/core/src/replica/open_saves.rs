//! The saves that a branch has made since its last commit, as the next commit will [carry](Saves) them.
//!
//! Each is logged in the batch that makes it durable. So a disk with no room for what a save replaces refuses that
//! save, and sealing needs no room for the log.
//!
//! A depot folds its own saves. No review cuts those, and it could never deliver them to get the room back.

use bytes::Bytes;
use itertools::Itertools;
use larch_history::saves::{CarriesSaves, Extent, Heading, Note, Saves, Stretch};
use larch_history::{BranchHead, Change, HeldCommit, Version};
use larch_store::{Batch, Session};
use larch_tree::{KeyRange, Tree};
use serde::{Deserialize, Serialize};

use super::rescue::unless_damaged;
use super::{HeadEdit, current};
use crate::tables::{OPEN_SAVES, Stored};
use crate::{Access, Result, Role};

crate::tables::own_tables!();

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct OpenSaves {
    /// A lone save is in no tree, so its time is kept here.
    first_time: u64,
    /// How many of the newest are moves, which an undo takes out again.
    undoable: u32,
    /// The first and the last save of the newest move that logged several, as a pick may.
    picked: Option<(u32, u32)>,
    extent: Extent,
    #[serde(skip)]
    saves: Saves,
}

impl Stored for OpenSaves {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.saves.trees_mut().into()
    }
}

/// An edit's view of its branch's saves.
#[derive(Clone, Copy)]
pub(super) struct SaveRecorder {
    stored: Option<OpenSaves>,
    open: Option<OpenSaves>,
    /// The branch's sealed and working versions, when `open` was last brought up to date.
    logged: Change,
}

impl SaveRecorder {
    pub fn read(session: &Session, branch: &String, head: &BranchHead) -> Result<SaveRecorder> {
        let stored = OPEN_SAVES.get(session, branch)?;
        let mut open = stored;
        if open.is_none() && head.has_saves() {
            let first_time = crate::tables::SAVE_TIMES.get(session, branch)?.map_or(0, |times| times.last);
            open = Some(OpenSaves { first_time, extent: Extent::Partial, ..OpenSaves::default() });
        }
        Ok(SaveRecorder { stored, open, logged: unsealed(head) })
    }
}

impl OpenSaves {
    pub(super) fn of(session: &Session, branch: &String) -> Result<Saves> {
        Ok(OPEN_SAVES.get(session, branch)?.unwrap_or_default().saves)
    }

    pub(super) fn store(&self, batch: &mut Batch, branch: &String) {
        OPEN_SAVES.set(batch, branch, self);
    }

    pub(super) fn forget(batch: &mut Batch, branch: &String) {
        OPEN_SAVES.remove(batch, branch);
    }

    /// The saves of the `stretches`, which made the change `whole`.
    pub(super) fn joining(session: &Session, stretches: &[Stretch], whole: Change) -> Result<OpenSaves> {
        let (saves, extent) = Saves::joined(session, stretches, whole)?;
        Ok(OpenSaves {
            first_time: stretches.first().map_or(0, |it| it.time),
            undoable: 0,
            picked: None,
            extent,
            saves,
        })
    }

    /// For a log whose newest saves, so many of them, are moves.
    pub(super) fn with_undoable(self, undoable: u32) -> OpenSaves {
        OpenSaves { undoable, ..self }
    }

    /// With what `add` makes of the log. Damage to an old save must not refuse a new one.
    fn adding(self, edit: &HeadEdit, add: impl FnOnce(Saves) -> Result<Saves>) -> Result<OpenSaves> {
        let (session, folded) = (&edit.session, OpenSaves { extent: Extent::Partial, undoable: 0, ..self });
        if edit.replica.role() == Role::Depot {
            return Ok(folded);
        }
        let first = || Saves::first(session, Heading { time: self.first_time, note: None });
        Ok(match unless_damaged(add(if self.saves.is_empty() { first()? } else { self.saves }))? {
            Some(saves) => OpenSaves { saves, ..self },
            None => folded,
        })
    }
}

fn unsealed(head: &BranchHead) -> Change {
    Change { before: head.sealed, after: head.working }
}

impl HeadEdit<'_> {
    /// Logs the move that is about to make `after` the working version.
    pub(super) fn log_save(&mut self, after: Version) -> Result<()> {
        self.log_other_writes()?;
        self.log(unsealed(&self.head), after, |undoable| undoable + 1)
    }

    /// The same for several saves, each of which is given by its ascending keys.
    pub(super) fn log_shared_saves(&mut self, after: Version, each: &[Vec<Bytes>]) -> Result<()> {
        self.log_other_writes()?;
        let (session, so_far, time) = (&self.session, unsealed(&self.head), self.replica.now());
        let (mut writes, mut count) = (Vec::new(), 0);
        for keys in each {
            let touched =
                larch_history::saves::touched(session, Change { before: so_far.after, after }, keys)?;
            writes.extend(keys.iter().zip(&touched).filter(|it| *it.1).map(|it| (it.0.clone(), count)));
            count += u32::from(touched.contains(&true));
        }
        // The first save of all is the unlisted one.
        let skipped = u32::from(self.recorder.open.is_none());
        let mut open = self.recorder.open.unwrap_or(OpenSaves { first_time: time, ..OpenSaves::default() });
        open.undoable += count;
        if count > skipped {
            let headings = vec![Heading { time, note: None }; (count - skipped) as usize];
            let listed = |(key, place): (Bytes, u32)| Some(Ok((key, place.checked_sub(skipped)?)));
            let keys = writes.into_iter().sorted().filter_map(listed);
            open = open.adding(self, |saves| saves.with_saves(session, so_far, after, headings, keys))?;
        }
        (self.recorder.open, self.recorder.logged) = (Some(open), Change { after, ..so_far });
        Ok(())
    }

    /// Logs the undo that is about to make `restored` the working version. The save that it takes back leaves no trace.
    pub(super) fn log_undo(&mut self, restored: Version) -> Result<()> {
        self.log_other_writes()?;
        let Some(open) = self.recorder.open.filter(|open| open.undoable > 0) else { return Ok(()) };
        let rest = Change { before: self.head.sealed, after: restored };
        let shorter = || {
            let last = open.saves.count(&self.session)? - 1;
            let kept = open.picked.filter(|it| it.1 == last).map_or(last, |(first, _)| first);
            let (saves, picked) =
                (open.saves.truncated(&self.session, kept, rest)?, open.picked.filter(|it| it.1 < last));
            Ok((kept > 0).then_some(OpenSaves { saves, picked, undoable: open.undoable - 1, ..open }))
        };
        if let Some(open) = unless_damaged(shorter())? {
            (self.recorder.open, self.recorder.logged) = (open, rest);
        }
        Ok(())
    }

    /// Logs a save with that `message`, which is about to make `after` the working version of a branch that has no saves.
    /// It is no move.
    pub(super) fn log_first_save(&mut self, after: Version, message: String) -> Result<()> {
        self.log_other_writes()?;
        if self.recorder.open.is_none() && after != self.head.working && self.replica.role() != Role::Depot {
            let (time, note) = (self.replica.now(), Note { message: Some(message), ..Note::default() });
            let saves = Saves::first(&self.session, Heading { time, note: Some(note) })?;
            self.recorder.open = Some(OpenSaves { first_time: time, saves, ..OpenSaves::default() });
            self.recorder.logged = Change { after, ..unsealed(&self.head) };
        }
        Ok(())
    }

    /// Logs as one save whatever has changed the working version without being a move, as a revert does.
    pub(super) fn log_other_writes(&mut self) -> Result<()> {
        let Change { before, after } = unsealed(&self.head);
        match self.recorder {
            SaveRecorder { open: None, .. } => self.log(Change { before, after: before }, after, |_| 0),
            SaveRecorder { logged, .. } if logged.before == before => self.log(logged, after, |_| 0),
            // The same saves have been put on another version.
            _ => self.log(Change { before, after }, after, |undoable| undoable),
        }
    }

    fn log(&mut self, so_far: Change, after: Version, undoable: fn(u32) -> u32) -> Result<()> {
        if so_far.after != after {
            let (session, time) = (&self.session, self.replica.now());
            self.recorder.open = Some(match self.recorder.open {
                None => OpenSaves { first_time: time, undoable: undoable(0), ..OpenSaves::default() },
                Some(open) => OpenSaves { undoable: undoable(open.undoable), ..open }
                    .adding(self, |saves| {
                        saves.with_save(session, so_far, after, Heading { time, note: None })
                    })?,
            });
        }
        self.recorder.logged = Change { after, ..so_far };
        Ok(())
    }

    /// For a branch that is about to take a `head` which its saves may not have led to.
    pub(super) fn log_going_back(&mut self, head: &BranchHead) {
        let is_same = unsealed(head) == unsealed(&self.head);
        let lone =
            head.has_saves().then(|| OpenSaves { first_time: self.replica.now(), ..OpenSaves::default() });
        let open = self.recorder.open.or(lone).filter(|_| is_same || head.has_saves());
        let extent = |open: OpenSaves| if is_same { open.extent } else { Extent::Partial };
        self.recorder.open = open.map(|open| OpenSaves { undoable: 0, extent: extent(open), ..open });
        self.recorder.logged = unsealed(head);
    }

    fn open_stretch(&self) -> Option<Stretch> {
        let OpenSaves { saves, first_time: time, extent, .. } = self.recorder.open?;
        Some(Stretch { saves, change: unsealed(&self.head), time, extent })
    }

    /// Runs the `pick` of a commit. If no depot has the values that its saves replaced, they are logged too.
    pub(super) fn repeating_saves_of(
        &mut self,
        source: &HeldCommit,
        pick: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.log_other_writes()?;
        let (earlier, before, commits) = (self.open_stretch(), self.head.working, self.fresh.len());
        let undoable = self.recorder.open.filter(|it| it.picked.is_none()).map_or(0, |it| it.undoable);
        pick(self)?;
        let session = &self.session;
        let has_all = source.commit.carries_saves() && source.saves.draft_values(session).next().is_none();
        if has_all || current(session)?.mainline.ledger.lists(session, source.id)? {
            return Ok(());
        }
        // A rejection could bring a replaced value back over one that the source's author never saw.
        let (log, mut is_exact) = (source.save_log(session)?, self.fresh.len() == commits);
        for saved in log.keys(KeyRange::ALL) {
            let saved = saved?;
            is_exact = is_exact
                && before.state(session, &saved.key)? == log.state_before(&saved, 0)?
                && self.head.working.state(session, &saved.key)? == log.state_before(&saved, u32::MAX)?;
        }
        self.recorder.open = if is_exact && before != self.head.working && self.replica.role() != Role::Depot
        {
            let stretches = earlier.into_iter().chain([source.stretch()]).collect_vec();
            let joined = OpenSaves::joining(session, &stretches, unsealed(&self.head))?;
            let count = joined.saves.count(session)?;
            // Damage may have folded the saves, and an undo is then logged as one more.
            Some(count.checked_sub(log.count()).map_or(joined, |first| OpenSaves {
                picked: Some((first, count - 1)),
                undoable: undoable + 1,
                ..joined
            }))
        } else {
            self.recorder.open.map(|open| OpenSaves { extent: Extent::Partial, ..open })
        };
        Ok(())
    }

    /// Goes back to a `head` on which the `dropped` commits are saves again. Those come before any that are open.
    pub(super) fn reopen(&mut self, head: BranchHead, dropped: &[HeldCommit]) -> Result<()> {
        let open = self.open_stretch();
        let mut stretches = dropped.iter().map(HeldCommit::stretch).chain(open).collect_vec();
        stretches.retain(|it| it.change.before != it.change.after || !it.saves.is_empty());
        let is_whole = head.working == self.head.working;
        self.go_back(head)?;
        if dropped.is_empty() || stretches.is_empty() || self.replica.role() == Role::Depot {
            return Ok(());
        }
        // The last values must get home, even if there is no room for the others.
        let joined = match unless_damaged(OpenSaves::joining(&self.session, &stretches, unsealed(&self.head)))
        {
            Err(error) if error.is_full_disk() => None,
            joined => joined?,
        };
        let joined =
            joined.map(|it| OpenSaves { extent: if is_whole { it.extent } else { Extent::Partial }, ..it });
        if joined.is_none_or(|it| it.extent == Extent::Partial) {
            let commits = dropped.iter().map(|it| it.id.short()).join(", ");
            tracing::warn!(
                commits,
                "damaged commits are saved again, perhaps without values that they replaced"
            );
        }
        self.recorder.open = joined.or(self.recorder.open);
        Ok(())
    }

    /// The saves for a commit of `change`, and what it says of them. If they are damaged, the change goes without them.
    pub(super) fn saves_to_carry(&mut self, change: Change) -> Result<(Saves, CarriesSaves)> {
        self.log_other_writes()?;
        let (session, open) = (&self.session, self.recorder.open.unwrap_or_default());
        let only = Access::of(&self.replica.identity(session)?.certificate).within(&self.next_limits).only;
        let may_write = |key: &[u8]| only.as_ref().is_none_or(|only| only.contains(key));
        let carried = || {
            let saves = open.saves.fitted_to(session, change, self.head.working, may_write)?;
            let extent = if saves == open.saves { open.extent } else { Extent::Partial };
            Ok((saves, CarriesSaves { extent, digest: saves.digest(session)? }))
        };
        Ok(unless_damaged(carried())?.unwrap_or_else(|| {
            tracing::warn!(
                branch = self.name,
                "a commit has only its last values, since its list of saves is damaged"
            );
            (Saves::default(), CarriesSaves { extent: Extent::Partial, digest: None })
        }))
    }

    /// A commit has taken the saves.
    pub(super) fn close_saves(&mut self) {
        self.recorder.open = None;
    }

    pub(super) fn store_open_saves(&mut self) -> Result<()> {
        self.log_other_writes()?;
        match self.recorder.open {
            open if open == self.recorder.stored => {}
            Some(open) => open.store(&mut self.batch, &self.name),
            None => OpenSaves::forget(&mut self.batch, &self.name),
        }
        Ok(())
    }
}
