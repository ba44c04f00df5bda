//! The dates from before a depot was cloned, as its source had them.

use std::ops::Bound;

use bytes::Bytes;
use itertools::Itertools;
use larch_store::Session;
use larch_tree::{Edit, Hash, KeyRange, Tree};
use serde::{Deserialize, Serialize};

use super::arrivals::{Arrival, Order};
use super::current;
use crate::encoding::{decode, encode};
use crate::history::{Arrears, CommitId, Ledger, Stored, held};
use crate::tables::{ARRIVAL_LEDGERS, ARRIVALS, INHERITED_DATES, LEDGERS, PACKED_LEDGERS};
use crate::{Error, Result};

/// A page ends once it has so many mainlines and commits.
const ENTRIES_IN_A_PAGE: usize = 1 << 14;
/// Only a first copy or a leap brings more at once.
const MOST_COMMITS_LISTED: usize = 1 << 16;

/// One mainline of an earlier depot.
#[derive(Serialize, Deserialize)]
pub struct Inherited {
    pub arrival: Arrival,
    /// Larch 0.2 did not note it.
    ledger: Option<Hash>,
    /// What it added to the one before. They are left out if a packed commit names the ledger, which then comes with that.
    commits: Vec<CommitId>,
    /// In their place, if the ledger is abridged: the root of a fuller one that a packed commit names, and the recipe.
    recipe: Option<(Hash, Bytes)>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct InheritedDates {
    /// Each [`Inherited`], under its number from 0.
    #[serde(skip)]
    mainlines: Tree,
    /// The number of the last one of each second.
    #[serde(skip)]
    by_time: Tree,
}

impl Stored for InheritedDates {
    fn trees(&mut self) -> Vec<&mut Tree> {
        vec![&mut self.mainlines, &mut self.by_time]
    }
}

fn key(number: u64) -> Bytes {
    Bytes::copy_from_slice(&number.to_be_bytes())
}

fn up_to(number: u64) -> KeyRange {
    KeyRange { start: Bound::Unbounded, end: Bound::Included(key(number)) }
}

impl InheritedDates {
    pub fn read(session: &Session) -> Result<InheritedDates> {
        Ok(INHERITED_DATES.get(session, &())?.unwrap_or_default())
    }

    pub fn count(&self) -> u64 {
        self.mainlines.len()
    }

    /// For a clone that has so many `already`: the next of these, and then of this depot's own. Says if they are the last.
    pub fn page(&self, session: &Session, already: u64) -> Result<(Vec<Inherited>, bool)> {
        let (order, mut page, mut entries) = (Order::read(session)?, Vec::new(), 0);
        for number in already..self.count() + order.arrivals() {
            let next = match self.mainlines.get(session, &key(number))? {
                _ if entries >= ENTRIES_IN_A_PAGE => return Ok((page, false)),
                Some(bytes) => decode(&bytes)?,
                None => own(session, &order, number - self.count() + 1)?,
            };
            entries += 1 + next.commits.len();
            page.push(next);
        }
        Ok((page, true))
    }

    pub fn with(self, session: &Session, page: &[Inherited]) -> Result<InheritedDates> {
        let numbered = || (self.count()..).zip(page);
        let mainlines = numbered().map(|(number, it)| Ok(Edit::put(key(number), encode(it))));
        let times =
            std::collections::BTreeMap::from_iter(numbered().map(|(number, it)| (it.arrival.time, number)));
        let times = times.into_iter().map(|(time, number)| Ok(Edit::put(key(time), encode(&number))));
        Ok(InheritedDates {
            mainlines: self.mainlines.apply(session, mainlines)?,
            by_time: self.by_time.apply(session, times)?,
        })
    }

    /// The one with the latest date up to `time`, and its number.
    pub fn at(&self, session: &Session, time: u64) -> Result<Option<(u64, Arrival)>> {
        let Some(dated) = self.by_time.range(session, up_to(time)).next_back() else { return Ok(None) };
        let number = decode(&dated?.1)?;
        let found = self.mainlines.get(session, &key(number))?;
        found.map(|bytes| Ok((number, decode::<Inherited>(&bytes)?.arrival))).transpose()
    }

    /// The ledger of the one with that `number`, if it can be made and this depot's mainline includes it.
    pub fn ledger(&self, session: &Session, number: u64) -> Result<Option<Ledger>> {
        let (mut ledger, mut steps) = (Ledger::default(), Vec::new());
        for entry in self.mainlines.range(session, up_to(number)).rev() {
            let Inherited { ledger: Some(root), commits, recipe, .. } = decode(&entry?.1)? else {
                return Ok(None);
            };
            if let Some(kept) = LEDGERS.get(session, &root)? {
                ledger = kept.ledger;
                break;
            } else if let Some((fuller, recipe)) = recipe
                && let Some(fuller) = LEDGERS.get(session, &fuller)?
                && let made = Ledger(session.follow_recipe(&recipe, fuller.ledger.0)?)
                && made.hash() == root
            {
                ledger = made;
                break;
            } else if commits.is_empty() {
                return Arrears::refuse_any(session).map(|()| None);
            }
            steps.push((root, commits));
        }
        for (root, commits) in steps.into_iter().rev() {
            let commits: Vec<_> = commits.into_iter().map(|id| held(session, id)).try_collect()?;
            ledger = ledger.with(session, &commits)?;
            if ledger.hash() != root {
                return Ok(None);
            }
        }
        Ok(current(session)?.mainline.ledger.includes(session, ledger)?.then_some(ledger))
    }
}

fn own(session: &Session, order: &Order, number: u64) -> Result<Inherited> {
    let arrival = ARRIVALS.get(session, &number)?.ok_or_else(|| Error::NotRetained("a date".into()))?;
    let (ledger, mut commits) = (ARRIVAL_LEDGERS.get(session, &!number)?, Vec::new());
    if let Some(root) = ledger
        && !PACKED_LEDGERS.has(session, &root)?
    {
        commits = order.taken_by(session, number..=number).take(MOST_COMMITS_LISTED).try_collect()?;
    }
    if commits.len() == MOST_COMMITS_LISTED {
        commits.clear();
    }
    let recipe = ledger.map(|root| session.recipe_of(root)).transpose()?.flatten();
    Ok(Inherited { arrival, ledger, commits, recipe: recipe.map(|(recipe, fuller)| (fuller.hash(), recipe)) })
}
