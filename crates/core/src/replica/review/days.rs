//! A depot's running totals for each author's last few dates, so that an ordinary day is passed without reading history.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use larch_history::{Ledger, Purpose, Summary};
use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use super::limits::Load;
use crate::Result;
use crate::replica::days;
use crate::tables::{COMMITS, DAYS, plain_record};

plain_record!(Days);

/// An author's commits merge in about the order that they were made, so few dates are ever open at once.
const MOST_DAYS: usize = 4;

/// The day that last had work merged comes last.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Days(Vec<Day>);

/// An author's merged commits of one date.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Day {
    date: u64,
    pub lowest_height: u32,
    pub at_most: Load,
}

pub fn date_of(summary: &Summary) -> u64 {
    summary.time / days(1)
}

impl Days {
    pub(super) fn find(session: &Session, author: &str, date: u64) -> Result<Option<Day>> {
        Ok(DAYS.get(session, &author.into())?.and_then(|days| days.0.into_iter().find(|it| it.date == date)))
    }

    pub(super) fn follow(session: &Session, batch: &mut Batch, old: Ledger, new: Ledger) -> Result<()> {
        let mut changed = BTreeMap::new();
        for gained in new.purposes_since(session, old) {
            let (id, summary, purpose) = gained?;
            let is_revert = matches!(purpose, Purpose::Reverts(_) | Purpose::RevertsSome(_));
            // A summary takes the undoing of a deletion for a new key.
            let withdrawals = match Load::of(&summary).added {
                added if added == 0 || is_revert => added,
                _ => COMMITS.get(session, &id)?.map_or(0, |held| held.marks.len()),
            };
            let at_most = Load::at_most(&summary, withdrawals);
            let day = Day { date: date_of(&summary), lowest_height: id.height, at_most };
            match changed.entry(summary.author) {
                _ if day.at_most == Load::default() => {}
                Entry::Vacant(entry) => {
                    let stored = DAYS.get(session, entry.key())?;
                    entry.insert(stored.unwrap_or_default()).add(day);
                }
                Entry::Occupied(mut entry) => entry.get_mut().add(day),
            }
        }
        changed.iter().for_each(|(author, days)| DAYS.set(batch, author, days));
        Ok(())
    }

    fn add(&mut self, mut day: Day) {
        if let Some(at) = self.0.iter().position(|it| it.date == day.date) {
            let earlier = self.0.remove(at);
            day.lowest_height = day.lowest_height.min(earlier.lowest_height);
            day.at_most = day.at_most.plus(earlier.at_most);
        } else if self.0.len() == MOST_DAYS {
            self.0.remove(0);
        }
        self.0.push(day);
    }
}
