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
    pub answer: Answer,
    /// How many records it said that it kept other work in. `None` if nothing was saved.
    pub stale: Option<u64>,
    pub before: Lots,
    pub after: Lots,
    pub syncs: [u64; 3],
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

    fn is_named(&self, lot: Lot) -> bool {
        self.refusal
            .as_ref()
            .is_some_and(|said| said.contains(&format!("\"{lot}\"")) || said.contains(" more"))
    }

    pub fn judge(&self, file: &Desk, written: &BTreeSet<(Lot, usize, Option<char>)>) -> Checked {
        if self.stale.is_none() {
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
            if self.stale.is_some() {
                self.spoils_nothing(file, lot).map_err(|what| Fault::CameBack.with(detail(what)))?;
                Fault::Lost.unless(self.has_arrived(file, lot), || detail("an edit was dropped"))?;
            }
        }
        let is_needless = self.refusal.is_some() && self.is_plain(file, written);
        Fault::Failed.unless(!is_needless, || {
            format!("a needless refusal: {}", self.refusal.as_deref().unwrap_or_default())
        })
    }

    /// Whatever changed was typed, over a value that the clerk had seen.
    fn spoils_nothing(&self, file: &Desk, lot: Lot) -> Result<(), &'static str> {
        let (before, after) = (&self.before[lot], &self.after[lot]);
        let is_chosen = self.is_named(lot) && self.answer != Answer::KeepNewer;
        if before == after || is_chosen {
            return Ok(());
        }
        let is_edit = |field: usize| {
            let (typed, shown) = (self.typed(file, (lot, field)), cell_of(file.shown.get(lot), field));
            match file.delivered.get(&(lot, field)).and_then(|all| all.last()) {
                Some(last) if typed == Some(last.value) => last.value != shown && !self.knows_of(last),
                last => typed.is_some_and(|typed| typed != shown || last.is_some()),
            }
        };
        if after.len() > 1 || before.len() > 1 {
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
            if !is_edit(field) || self.typed(file, (lot, field)) != Some(cell_of(new.as_ref(), field)) {
                return Err("a cell changed that nobody had edited");
            }
            if !is_seen(field) {
                return Err("other work was overwritten with no conflict");
            }
        }
        Ok(())
    }

    /// Whether this machine has made that import, or is the depot and has its commit.
    fn knows_of(&self, delivery: &Delivery) -> bool {
        delivery.at == self.at
            || (self.at == 0 && delivery.committed.is_some_and(|syncs| self.syncs[delivery.at] > syncs))
    }

    /// Each cell that was typed since the file's last import is saved, or was declined after a refusal.
    fn has_arrived(&self, file: &Desk, lot: Lot) -> bool {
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
                || (looks_unedited && self.stale > Some(0))
        };
        (self.is_named(lot) && self.answer == Answer::KeepNewer) || (0..FIELDS.len()).all(has_arrived)
    }

    /// Whether this is the first return of an export to its replica, with edits that nobody else has ever made.
    fn is_plain(&self, file: &Desk, written: &BTreeSet<(Lot, usize, Option<char>)>) -> bool {
        let is_new = |(lot, field): Cell| {
            let shown = cell_of(file.shown.get(lot), field);
            let is_taken = shown.is_none() && self.before[lot] != [None].into();
            let edit = self.typed(file, (lot, field)).filter(|typed| *typed != shown);
            let is_made = |typed| {
                written.iter().any(|it| (it.0, it.1) == (lot, field) && (it.2 == typed || shown.is_none()))
            };
            edit.is_none_or(|typed| !is_taken && !is_made(typed))
        };
        self.at == file.exporter
            && file.delivered_by_any.borrow().is_empty()
            && file.rows.keys().any(|lot| file.shown.contains_key(lot))
            && LOTS.into_iter().all(|lot| (0..FIELDS.len()).all(|field| is_new((lot, field))))
    }

    pub fn note_delivery(&self, file: &mut Desk, is_committed: bool) {
        for (lot, field) in LOTS.into_iter().flat_map(|lot| (0..FIELDS.len()).map(move |field| (lot, field)))
        {
            let (cell, shown) = ((lot, field), cell_of(file.shown.get(lot), field));
            let is_declined = self.is_named(lot) && self.answer == Answer::KeepNewer;
            let Some(value) =
                self.typed(file, cell).filter(|it| *it != shown || file.delivered.contains_key(&cell))
            else {
                continue;
            };
            let is =
                |lots: &Lots, letter| lots[lot].iter().map(|side| cell_of(side.as_ref(), field)).eq([letter]);
            let is_made =
                is_committed && self.refusal.is_none() && is(&self.before, shown) && is(&self.after, value);
            let delivery = Delivery { at: self.at, value, committed: is_made.then_some(self.syncs[self.at]) };
            // An addition or a deletion that was declined has left no trace, so there is nothing to take back.
            if !is_declined || shown.and(value).is_some() {
                file.delivered_by_any.borrow_mut().entry(cell).or_default().push(delivery);
            }
            if !is_declined {
                file.delivered.entry(cell).or_default().push(delivery);
            }
        }
    }
}
