//! Judges one import by what its clerk typed.

use std::collections::BTreeSet;

use super::desk::{Cell, Delivery, Desk, FIELDS, Lot, Lots, Record};
use super::errand::{Answer, LOTS};
use crate::Fault;
use crate::violation::Checked;

pub struct Import {
    pub at: usize,
    pub replaces: bool,
    /// What it said at first, if it refused.
    pub refusal: Option<String>,
    /// The lots that it was refused for, as a dry run lists them.
    pub named: BTreeSet<Lot>,
    pub answer: Answer,
    /// What it said of what it did. `None` if nothing was saved.
    pub notes: Option<Vec<String>>,
    pub before: Lots,
    pub after: Lots,
    /// The van of each sync so far.
    pub syncs: Vec<usize>,
    /// The lots that this machine has never had.
    pub never_held: BTreeSet<Lot>,
}

type Written = BTreeSet<(Lot, usize, Option<char>)>;

/// Whether a message names the lot, or counts it among those that follow the first ten. Those are in order of key.
fn names(message: &str, lot: Lot) -> bool {
    message.lines().any(|line| {
        let mut named = LOTS.into_iter().filter(|lot| line.contains(&format!("\"{lot}\"")));
        named.clone().any(|it| it == lot) || (line.contains(" more") && named.all(|it| it < lot))
    })
}

fn cell_of(record: Option<&Record>, field: usize) -> Option<char> {
    record.map(|record| record[field])
}

impl Import {
    /// What the file says of a cell, if it says anything: its letter, or `None` to delete the lot.
    fn typed(&self, file: &Desk, (lot, field): Cell) -> Option<Option<char>> {
        match file.rows.get(lot) {
            Some(row) => file.columns.contains(&field).then_some(Some(row[field])),
            None => (self.replaces && lot.starts_with(file.prefix)).then_some(None),
        }
    }

    fn is_declined(&self, lot: Lot) -> bool {
        self.named.contains(lot) && self.answer == Answer::KeepNewer
    }

    pub fn judge(&self, file: &Desk, written: &Written) -> Checked {
        if self.notes.is_none() {
            Fault::CameBack
                .unless(self.before == self.after, || "a refused import saved something".into())?;
        }
        for lot in LOTS {
            let detail = |what: &str| {
                let (shown, row, before, after) =
                    (file.shown.get(lot), file.rows.get(lot), &self.before[lot], &self.after[lot]);
                format!(
                    "{what}: {lot} was exported as {shown:?}, typed as {row:?}, and went from {before:?} to {after:?}"
                )
            };
            if self.notes.is_some() {
                self.spoils_nothing(file, lot).map_err(|what| Fault::CameBack.with(detail(what)))?;
                Fault::Lost.unless(self.has_arrived(file, lot, written), || detail("an edit was dropped"))?;
            }
            if let Some(refusal) = self.refusal.as_ref().filter(|_| self.named.contains(lot)) {
                Fault::Failed.unless(names(refusal, lot), || detail("a refusal left out a key"))?;
                let has_cause = (0..FIELDS.len()).any(|field| self.may_doubt(file, (lot, field), written));
                Fault::Failed.unless(has_cause, || detail(&format!("a needless refusal: {refusal}")))?;
            }
        }
        Fault::Failed.unless(self.refusal.is_none() || !self.named.is_empty(), || {
            format!("a refusal for no key: {}", self.refusal.as_deref().unwrap_or_default())
        })
    }

    /// Whatever changed was typed, over a value that the clerk had seen.
    fn spoils_nothing(&self, file: &Desk, lot: Lot) -> Result<(), &'static str> {
        let (before, after) = (&self.before[lot], &self.after[lot]);
        if before == after {
            return Ok(());
        }
        // The clerk has chosen the file's side of this lot. That still changes no cell to anything but what the file has.
        let is_chosen = self.named.contains(lot) && self.answer != Answer::KeepNewer;
        let is_conflict = after.len() > 1 || before.len() > 1;
        let is_edit = |field: usize| {
            let (typed, shown) = (self.typed(file, (lot, field)), cell_of(file.shown.get(lot), field));
            // Word of an import is enough to stop it from replacing anything again. A repeat may still be a side.
            let is_repeat = |last| self.knows_of(last) || (!is_conflict && self.has_heard_of(last));
            match file.delivered.get(&(lot, field)).and_then(|all| all.last()) {
                _ if is_chosen => typed.is_some(),
                Some(last) if typed == Some(last.value) => last.value != shown && !is_repeat(last),
                last => typed.is_some_and(|typed| typed != shown || last.is_some()),
            }
        };
        if is_conflict {
            let is_sound = after.is_superset(before) && (0..FIELDS.len()).any(is_edit);
            return is_sound.then_some(()).ok_or("a conflict was made or settled unasked");
        }
        let [old, new] = [before, after].map(|sides| sides.last().copied().flatten());
        let is_seen = |field: usize| {
            let own = file.delivered.get(&(lot, field)).and_then(|all| all.last()).map(|last| last.value);
            [Some(cell_of(file.shown.get(lot), field)), own].contains(&Some(cell_of(old.as_ref(), field)))
        };
        for field in
            (0..FIELDS.len()).filter(|&field| cell_of(old.as_ref(), field) != cell_of(new.as_ref(), field))
        {
            // A lot that is brought back without one of its columns has what was exported there, or nothing.
            let is_filled_in =
                [cell_of(file.shown.get(lot), field), Some('?')].contains(&cell_of(new.as_ref(), field));
            if is_chosen && old.is_none() && !file.columns.contains(&field) && is_filled_in {
                continue;
            }
            if !is_edit(field) || self.typed(file, (lot, field)) != Some(cell_of(new.as_ref(), field)) {
                return Err("a cell changed that nobody had edited");
            }
            if !is_chosen && !is_seen(field) {
                return Err("other work was overwritten with no conflict");
            }
        }
        Ok(())
    }

    /// Whether this machine has made that import, or is the depot and has its commit.
    fn knows_of(&self, delivery: &Delivery) -> bool {
        delivery.at == self.at
            || (self.at == 0 && delivery.committed.is_some_and(|syncs| self.syncs_of(delivery.at) > syncs))
    }

    fn syncs_of(&self, machine: usize) -> u64 {
        self.syncs.iter().filter(|van| **van == machine).count() as u64
    }

    /// Whether word of that import has come to this machine, by way of the depot.
    fn has_heard_of(&self, delivery: &Delivery) -> bool {
        let has_come = |earlier: usize| {
            let mut syncs = self.syncs[earlier..].iter();
            [delivery.at, self.at].into_iter().all(|machine| machine == 0 || syncs.any(|van| *van == machine))
        };
        delivery.at == self.at || delivery.saved.is_some_and(has_come)
    }

    /// Each cell that was typed since the file's last import is saved, or was declined after a refusal.
    fn has_arrived(&self, file: &Desk, lot: Lot, written: &Written) -> bool {
        let is_told = |note: &String| note.contains("the stored work is kept") && names(note, lot);
        let has_arrived = |field: usize| {
            let (cell, shown) = ((lot, field), cell_of(file.shown.get(lot), field));
            let last = file.delivered.get(&cell).and_then(|all| all.last());
            let Some(typed) =
                self.typed(file, cell).filter(|typed| *typed != last.map_or(shown, |last| last.value))
            else {
                return true;
            };
            // The same bytes as a file that is not meant to change the cell. The import must then say so.
            let by_any = file.delivered_by_any.borrow();
            let here = Vec::from_iter(by_any.get(&cell).into_iter().flatten().filter(|it| it.at == self.at));
            let looks_unedited =
                here.iter().all(|it| it.value == typed) && (typed == shown || !here.is_empty());
            self.after[lot].iter().any(|side| cell_of(side.as_ref(), field) == typed)
                || (looks_unedited && self.notes.iter().flatten().any(is_told))
                || (self.is_declined(lot) && self.may_doubt(file, cell, written))
        };
        (0..FIELDS.len()).all(has_arrived)
    }

    /// Whether some other history gives the same file another meaning for this cell, so that it may be refused.
    fn may_doubt(&self, file: &Desk, (lot, field): Cell, written: &Written) -> bool {
        let Some(typed) = self.typed(file, (lot, field)) else { return false };
        let shown = file.shown.get(lot).copied();
        let has_stamp = |lot: &Lot| file.rows.contains_key(lot) && file.shown.contains_key(lot);
        let is_written = |value| written.contains(&(lot, field, value));
        let differs = self.before[lot].iter().any(|side| cell_of(side.as_ref(), field) != typed);
        let is_elsewhere = self.at != file.exporter;
        let is_unproven = match (has_stamp(&lot), typed) {
            (true, _) => is_elsewhere && self.before[lot] != [shown].into(),
            (false, Some(_)) => self.before[lot] != [None].into() || is_written(None),
            (false, None) => is_elsewhere || !file.rows.keys().any(has_stamp),
        };
        let is_edit_made_before = typed != cell_of(shown.as_ref(), field) && is_written(typed);
        differs && (is_unproven || is_edit_made_before || file.offered.borrow().contains(lot))
    }

    pub fn note_offers(&self, file: &Desk) {
        let is_offered = |lot: &Lot| {
            let is_edit = |field| {
                self.typed(file, (lot, field)).is_some_and(|it| it != cell_of(file.shown.get(lot), field))
            };
            (0..FIELDS.len()).any(is_edit) || (self.named.contains(lot) && self.answer != Answer::KeepNewer)
        };
        file.offered.borrow_mut().extend(LOTS.into_iter().filter(is_offered));
    }

    pub fn note_delivery(&self, file: &mut Desk, is_committed: bool) {
        for (lot, field) in LOTS.into_iter().flat_map(|lot| (0..FIELDS.len()).map(move |field| (lot, field)))
        {
            let (cell, shown) = ((lot, field), cell_of(file.shown.get(lot), field));
            let is_declined = self.is_declined(lot);
            let Some(value) =
                self.typed(file, cell).filter(|it| *it != shown || file.delivered.contains_key(&cell))
            else {
                continue;
            };
            let is =
                |lots: &Lots, letter| lots[lot].iter().map(|side| cell_of(side.as_ref(), field)).eq([letter]);
            let is_made =
                is_committed && self.refusal.is_none() && is(&self.before, shown) && is(&self.after, value);
            let committed = is_made.then_some(self.syncs_of(self.at));
            // A machine that has never had a lot cannot see that its row was removed, and so sends no word of that.
            let is_seen = value.is_some() || !self.never_held.contains(lot);
            let saved = (is_seen && self.before != self.after).then_some(self.syncs.len());
            let delivery = Delivery { at: self.at, value, committed, saved };
            let mut by_any = file.delivered_by_any.borrow_mut();
            let earlier = by_any.entry(cell).or_default();
            // Where the edit has never come, taking it back gives the very bytes of an unedited file.
            let looks_unedited =
                value == shown && !self.named.contains(lot) && earlier.iter().all(|it| it.at != self.at);
            // An addition or a deletion that was declined has left no trace, so there is nothing to take back.
            if !looks_unedited && (!is_declined || shown.and(value).is_some()) {
                earlier.push(delivery);
            }
            if !is_declined {
                file.delivered.entry(cell).or_default().push(delivery);
            }
        }
    }
}
