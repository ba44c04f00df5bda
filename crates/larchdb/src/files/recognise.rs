//! Tells from a file's contents which export it came from, since other programs keep no mark of it.

use std::cmp::Reverse;

use bytes::Bytes;
use larch_formats::fit::{Agreement, Overlay};
use larch_store::Session;
use larch_tree::Tree;

use super::baseline::Baseline;
use super::rows::{Row, in_parts};
use crate::Result;

/// So many edits, or fewer, can be somebody typing old values back. More show that the file is an old one.
pub const MOST_RETYPED: u64 = 10;
/// A file comes from an export if it has at most so many edited fields for each that is as exported.
const EDITS_PER_AGREEMENT: u64 = 4;
/// Each row is compared with this many baselines at most, the newest.
const MOST_CANDIDATES: usize = 64;

/// How well a file fits one baseline.
#[derive(Clone, Copy, Default)]
struct Fit {
    fields: Agreement,
    /// The rows that both it and the file have.
    rows: u64,
    /// The keys in its range that the file has, or would delete.
    covered: u64,
    edited_rows: u64,
    /// How many more edits the file has against this baseline than against the branch.
    cost: i64,
}

pub struct Recogniser<'a> {
    session: &'a Session,
    contents: Tree,
    overlay: Option<&'a Overlay>,
    baselines: Vec<Baseline>,
    fits: Vec<Fit>,
    /// Neither the file nor the range that it replaces has shown a key.
    is_blank: bool,
}

/// A baseline that a file may have come from.
pub struct Origin {
    pub baseline: Baseline,
    /// It has the file's kind of format, and the file has most of its keys. A nightly dump fits any file in its
    /// values, but is not like it.
    pub is_like_the_file: bool,
}

/// The baselines that a file may have come from, the likeliest first.
#[derive(Default)]
pub struct Origins {
    pub ranked: Vec<Origin>,
    /// Most of the file's records differ from the likeliest.
    pub is_rewritten: bool,
}

impl<'a> Recogniser<'a> {
    /// `baselines` are newest first.
    pub fn new(
        session: &'a Session,
        contents: Tree,
        overlay: Option<&'a Overlay>,
        baselines: Vec<Baseline>,
    ) -> Self {
        let fits = vec![Fit::default(); baselines.len()];
        Recogniser { session, contents, overlay, baselines, fits, is_blank: true }
    }

    pub fn add(&mut self, batch: &[Row]) -> Result<()> {
        self.is_blank = false;
        for part in in_parts(batch, |part| self.compare(part))? {
            for (total, fit) in self.fits.iter_mut().zip(part) {
                total.fields.same += fit.fields.same;
                total.fields.edited += fit.fields.edited;
                total.rows += fit.rows;
                total.covered += fit.covered;
                total.edited_rows += fit.edited_rows;
                total.cost += fit.cost;
            }
        }
        Ok(())
    }

    fn compare(&self, rows: &[Row]) -> Result<Vec<Fit>> {
        let mut fits = vec![Fit::default(); self.baselines.len()];
        let ranges: Vec<_> = self.baselines.iter().map(Baseline::range).collect();
        for Row { edit, .. } in rows {
            let mut covering = (0..ranges.len()).filter(|&at| ranges[at].contains(&edit.key)).peekable();
            if covering.peek().is_none() {
                continue;
            }
            let against = |value: &Option<Bytes>| match (&edit.value, value, self.overlay) {
                (Some(row), Some(value), Some(overlay)) => overlay.compare(&edit.key, row, value),
                (row, value, _) => Agreement { same: (row == value).into(), edited: (row != value).into() },
            };
            let current = self.contents.get(self.session, &edit.key)?;
            let now = against(&current);
            let mut edits_in_a_newer = None;
            for at in covering.take(MOST_CANDIDATES) {
                let (base, fit) = (self.baselines[at].get(self.session, &edit.key)?, &mut fits[at]);
                let then = if base == current { now } else { against(&base) };
                fit.covered += 1;
                // An older export must not win by taking a rewritten record for one that was added in one edit.
                let is_added = base.is_none() && edit.value.is_some();
                let edited = then.edited.max(edits_in_a_newer.filter(|_| is_added).unwrap_or(0));
                edits_in_a_newer = edits_in_a_newer.or(base.is_some().then_some(edited));
                fit.cost += edited as i64 - now.edited as i64;
                if edit.value.is_some() && base.is_some() {
                    // A file of ids alone has nothing else to agree in.
                    fit.fields.same += then.same.max((then.edited == 0).into());
                    fit.fields.edited += then.edited;
                    fit.rows += 1;
                    fit.edited_rows += u64::from(then.edited > 0);
                }
            }
        }
        Ok(fits)
    }

    /// The likeliest origin is the one that explains the file with the fewest edits.
    pub fn finish(self, name: Option<&str>) -> Origins {
        let is_named = |baseline: &Baseline| name.is_some() && baseline.name.as_deref() == name;
        let is_like = |baseline: &Baseline, fit: &Fit| {
            2 * fit.rows >= baseline.keys && !(baseline.is_dump && self.overlay.is_some())
        };
        let mut fitting: Vec<_> = self.baselines.iter().zip(&self.fits).collect();
        fitting.retain(|(baseline, Fit { fields, covered, .. })| {
            ((*covered > 0 || self.is_blank) && is_named(baseline))
                || (fields.same > 0 && fields.edited <= EDITS_PER_AGREEMENT * fields.same)
        });
        // A file that is imported under its export's name is still that export, until the name is exported again.
        let last_export = self.baselines.iter().find(|it| it.import.is_none() && is_named(it));
        let is_export = |baseline: &Baseline| {
            baseline.import.is_none() || last_export.is_some_and(|export| export.number < baseline.number)
        };
        fitting.sort_by_cached_key(|(baseline, fit)| {
            // A file that has newer values than an export is not that export, whatever it is called.
            let has_its_name = is_export(baseline) && is_named(baseline) && fit.cost <= 0;
            let cost = fit.cost - if has_its_name { MOST_RETYPED as i64 } else { 0 };
            let cost = if self.has_moved_on(baseline, name) { i64::MAX } else { cost };
            (cost, !has_its_name && !is_like(baseline, fit), Reverse(baseline.number))
        });
        let is_rewritten = fitting.first().is_some_and(|(_, fit)| 2 * fit.edited_rows > fit.rows);
        let origin = |(baseline, fit): (&Baseline, &Fit)| Origin {
            baseline: baseline.clone(),
            is_like_the_file: is_like(baseline, fit),
        };
        Origins { ranked: fitting.into_iter().map(origin).collect(), is_rewritten }
    }

    /// Whether edits of `old` have been imported, and the file is a later state of that work: it has the name that
    /// was imported, or the export has since been made afresh. An old value in it then takes one of those edits back.
    fn has_moved_on(&self, old: &Baseline, name: Option<&str>) -> bool {
        let later = |than: u64| self.baselines.iter().take_while(move |other| other.number > than);
        let is_made_afresh =
            |after| later(after).any(|other| other.import.is_none() && other.name == old.name);
        later(old.number).any(|child| {
            child.import.as_ref().is_some_and(|import| import.parent == old.shown)
                && (child.name.as_deref() == name || is_made_afresh(child.number))
        })
    }
}
