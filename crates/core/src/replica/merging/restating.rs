//! Writes of a value that the branch shows already. A commit holds only what differs, so they get one of their own.
//!
//! - A wrong guess would lose a save of the guessed value. It is committed as a join, which changes nothing if the guess
//!   was right and is a side if it was not.
//! - A revert would lose a file's edit that other work has made too. It is committed with the file's old value.
//! - So is a withdrawn value that a cherry-pick brings back, or the pick of an older commit would replace it unasked.
//! - A file's edit that equals a side of a conflict is committed as a join.

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::fit::Place;
use larch_history::imports::ImportedCells;
use larch_history::{Change, CommitId, Guesses, Mark, Measured, State, Update, Version, may_be_object};
use larch_records::streams::batches;
use larch_store::Session;
use larch_tree::Tree;

use crate::Result;
use crate::replica::{HeadEdit, Policy, undo};

const MESSAGE: &str = "Provisional values that were saved as they stood";
const AGREED_MESSAGE: &str = "A file's edits that other work had made too";
const PICKED_MESSAGE: &str = "Picked values that the branch had already";
/// So many bytes of agreeing edits wait in memory.
const MOST_WAITING: usize = 1 << 20;

/// Tells the values that a branch may be wrong to show.
pub struct Guessed {
    guesses: Guesses,
    session: Session,
    sealed: Version,
    /// Mainline's version, if the branch may have a conflict that it lacks.
    disputes_on: Option<Version>,
    is_by_field: bool,
}

impl Guessed {
    /// Whether `value` may not be in `key`, if the branch shows it there. In a conflict that mainline does not have
    /// yet, that goes for mainline's own values: only a depot knows who wrote them, and so whether pending work has
    /// replaced them. By field it goes for any record among the sides, since only a depot knows who wrote each field.
    pub fn includes(&self, key: &[u8], value: &Option<Bytes>) -> Result<bool> {
        let Guessed { guesses, session, sealed, disputes_on, is_by_field } = self;
        if let Some(mainline) = disputes_on
            && sealed.conflicts.get_unloaded(session, key)?.is_some()
        {
            let merged = mainline.state(session, key)?;
            let is_unsure =
                merged.holds(value) || *is_by_field && value.as_deref().is_some_and(may_be_object);
            if is_unsure && sealed.state(session, key)? != merged {
                return Ok(true);
            }
        }
        guesses.contains(key)
    }
}

/// Collects the values that one save gives to keys which are guessed to have them.
pub struct Restated {
    guessed: Guessed,
    /// Ascending keys, each with the position of the value among its sides.
    found: Vec<(Bytes, usize)>,
    agreed: Agreed,
    /// Whether some record has fields that its writer never saw.
    carries_fields: bool,
}

/// The edits that other work has made too.
#[derive(Default)]
struct Agreed {
    change: Change,
    marks: Tree,
    waiting: Vec<Update>,
    weight: usize,
    /// A file's edits merge by field, even if the fleet's do not.
    is_from_a_file: bool,
}

impl Agreed {
    fn push(&mut self, session: &Session, update: Update) -> Result<()> {
        self.weight += update.weight();
        self.waiting.push(update);
        if self.weight > MOST_WAITING { self.store(session) } else { Ok(()) }
    }

    fn store(&mut self, session: &Session) -> Result<()> {
        if !self.waiting.is_empty() {
            self.change = self.change.with(session, &self.waiting)?;
            // The mark says that the old value is not the one that the branch showed.
            let marks = self.waiting.drain(..).map(|update| (update.key, Mark::Restate(Vec::new())));
            (self.marks, self.weight) = (Mark::add(session, self.marks, marks)?, 0);
        }
        Ok(())
    }
}

impl Restated {
    /// Notes that the save is meant to leave `value` in `key`, alone or as a side. Keys ascend.
    pub fn note(&mut self, key: &Bytes, value: &Option<Bytes>) -> Result<()> {
        if self.guessed.includes(key, value)? { self.note_side(key, value) } else { Ok(()) }
    }

    /// Follows [`note`](Restated::note), for a value that must be a write even if it is no guess.
    pub fn note_side(&mut self, key: &Bytes, value: &Option<Bytes>) -> Result<()> {
        let side =
            self.guessed.sealed.state(&self.guessed.session, key)?.values().position(|side| side == value);
        self.found.extend(side.map(|side| (key.clone(), side)).filter(|it| self.found.last() != Some(it)));
        Ok(())
    }

    /// Follows [`note`](Restated::note), for a write that [edits the fields](super::Effect::EditsFields) of a key.
    pub fn note_edit(
        &mut self,
        key: &Bytes,
        unedited: Option<Bytes>,
        found: State,
        value: &Option<Bytes>,
    ) -> Result<()> {
        let Restated { guessed, agreed, .. } = self;
        self.carries_fields |= !found.holds(value);
        let is_in_the_saves = || -> Result<bool> {
            let sealed = guessed.sealed.state(&guessed.session, key)?;
            let [old, own, new] =
                [sealed.value(), unedited.as_ref(), found.value()].map(|it| it.cloned().unwrap_or_default());
            Ok(sealed != found && Place::changed(&own, &new).is_subset(&Place::changed(&old, &new)))
        };
        if !found.holds(&unedited)
            && self.found.last().is_none_or(|(last, _)| last != key)
            && !is_in_the_saves()?
        {
            let update = Update { key: key.clone(), old: State::Settled(unedited), new: found };
            agreed.is_from_a_file = true;
            agreed.push(&guessed.session, update)?;
        }
        Ok(())
    }

    /// Follows [`note`](Restated::note), for a cherry-pick of a withdrawn write whose value the key has already.
    pub fn note_pick(&mut self, update: Update) -> Result<()> {
        let is_noted = self.found.last().is_some_and(|(last, _)| *last == update.key);
        if is_noted { Ok(()) } else { self.agreed.push(&self.guessed.session, update) }
    }
}

impl HeadEdit<'_> {
    pub fn guessed(&self) -> Result<Guessed> {
        let (session, sealed, mainline) =
            (self.session.clone(), self.head.sealed, self.head.mainline.version);
        let disputes_on = (!sealed.conflicts.is_empty() && sealed != mainline).then_some(mainline);
        let is_by_field = disputes_on.is_some() && Policy::read(&session)?.may_have_merged_fields();
        Ok(Guessed { guesses: self.guesses()?, session, sealed, disputes_on, is_by_field })
    }

    pub(in crate::replica) fn restated(&self) -> Result<Restated> {
        Ok(Restated {
            guessed: self.guessed()?,
            found: Vec::new(),
            agreed: Agreed::default(),
            carries_fields: false,
        })
    }

    /// Saves `after`, and first commits those of the `restated` values that a commit of the saves would not hold.
    pub(in crate::replica) fn save_restating(
        &mut self,
        mut after: Version,
        restated: Restated,
    ) -> Result<()> {
        let Restated { guessed: Guessed { session, sealed, .. }, found, mut agreed, carries_fields } =
            restated;
        agreed.store(&session)?;
        self.ends_by_field = carries_fields && !Policy::read(&session)?.merges_fields;
        let save = Change { before: self.head.working, after }.updates(&session);
        if self.ends_by_field
            || ImportedCells::are_corrected_by(&session, &self.head, save)?
            || self.must_seal_before(after)?
            || after != self.head.working && self.must_seal_for_the_date()?
        {
            after = self.seal_before(after)?;
        }
        let mut unrecorded = Vec::new();
        for (key, side) in found {
            let settles =
                sealed.state(&session, &key)?.is_conflict() && !after.state(&session, &key)?.is_conflict();
            unrecorded.extend((!settles).then_some((key, side)));
        }
        if unrecorded.is_empty() && agreed.marks.is_empty() {
            return self.save(after);
        }
        // Where an earlier save has changed the key, sealing that is enough to make this one a change too.
        let save = Change { before: self.head.working, after };
        self.seal("")?;
        let mut commit = None;
        // A commit has one write for each key, and a cherry-pick can repeat several sides of one.
        while !(unrecorded.is_empty() && agreed.marks.is_empty()) {
            let mut last = None;
            let firsts =
                unrecorded.extract_if(.., |(key, _)| last.replace(key.clone()).as_ref() != Some(key));
            let values = firsts.map(|(key, side)| {
                let value = sealed.state(&session, &key)?.values().nth(side).cloned().flatten();
                Ok((key, value))
            });
            commit = self.commit_restated(values, std::mem::take(&mut agreed))?.or(commit);
        }
        let states = save.updates(&session).map_ok(|update| (update.key, update.new));
        let number = self.head.moves;
        self.save(self.head.working.apply(&session, states)?)?;
        let Some(commit) = commit else { return Ok(()) };
        if self.head.moves == number {
            undo::push(self, Change { before: self.head.working, after: self.head.working });
            undo::note_held(self, commit)?;
        }
        undo::note_restated(self, number, commit)
    }

    /// Keys ascend strictly. `None` if no value needs a join.
    fn commit_restated(
        &mut self,
        values: impl Iterator<Item = Result<(Bytes, Option<Bytes>)>>,
        agreed: Agreed,
    ) -> Result<Option<CommitId>> {
        let (mut joins, mut marks, draft, session) =
            (agreed.change, agreed.marks, self.draft(), &self.session);
        let updates = values.map(|it| it.and_then(|(key, value)| draft.restating(key, value)));
        for batch in batches(updates.flatten_ok(), Update::weight) {
            let batch = batch?;
            joins = joins.with(session, &batch)?;
            marks = Mark::add(session, marks, batch.into_iter().map(|update| (update.key, Mark::Join)))?;
        }
        if marks.is_empty() {
            return Ok(None);
        }
        let joins = Measured { change: joins, counts: joins.counts(session)?, bulk: false };
        self.commits_by_field = agreed.is_from_a_file;
        let message = match agreed.marks.is_empty() {
            true => MESSAGE,
            false if agreed.is_from_a_file => AGREED_MESSAGE,
            false => PICKED_MESSAGE,
        };
        self.commit_measured(message, Vec::new(), joins, marks).map(Some)
    }
}
