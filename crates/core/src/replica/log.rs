//! Reading history.

use std::collections::BTreeSet;
use std::ops::{Bound, Range};
use std::sync::Arc;

use bytes::Bytes;
use itertools::{Either, EitherOrBoth, Itertools};
use larch_history::past::{self, Past};
use larch_history::saves::SaveInfo;
use larch_history::superseded::parent_of;
use larch_history::{Change, CommitId, HeldCommit, Ledger, MainlineId, Mark, Sight, Summary, Update, held};
use larch_records::streams::{batches, join};
use larch_store::Session;
use larch_tree::KeyRange;
use serde::{Deserialize, Serialize};

use super::conflicts::Dating;
use super::dates::arrivals::{Arrival, Order};
use super::review::{LaterWrites, Repeated, Since};
use super::revision::require_commit;
use super::timeline::Timeline;
use super::{Replica, Snapshot, current};
use crate::{Error, Result, tables};

/// About what a key's writers take in memory.
const SEARCH_WEIGHT: usize = 1024;

/// One commit in a log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    /// The commit's id.
    pub id: CommitId,
    /// Its author, time, message and size.
    pub summary: Summary,
    /// False while it is only on the branch.
    pub in_mainline: bool,
    /// When this replica's mainline took it, unless that was long before the upgrade from Larch 0.1.
    pub taken: Option<Arrival>,
}

/// A commit, with its change where this replica keeps that.
pub struct CommitView {
    /// What the log says of it.
    pub entry: LogEntry,
    held: Option<HeldCommit>,
    /// Whether this is a depot that has merged it, and so can tell what its marks came to.
    is_known: bool,
    session: Session,
}

impl Replica {
    /// The commit called `commit`, such as `17-9f3a`.
    pub fn show(&self, commit: &str) -> Result<CommitView> {
        let session = self.session()?;
        let id = require_commit(&session, commit)?;
        let merged = current(&session)?.mainline.ledger.summary(&session, id)?;
        let held = tables::COMMITS.get(&session, &id)?;
        let in_mainline = merged.is_some();
        let summary =
            merged.or_else(|| Some(held.as_ref()?.commit.summary.clone())).ok_or(Error::MissingChange(id))?;
        let taken = Order::read(&session)?.arrival_of(&session, id)?.filter(|_| in_mainline);
        let is_known = in_mainline && self.duties().keeps_history;
        Ok(CommitView { entry: LogEntry { id, summary, in_mainline, taken }, held, is_known, session })
    }
}

impl CommitView {
    /// The mainline and the further commits that it was made on, if its change is here.
    pub fn base(&self) -> Option<(MainlineId, &[CommitId])> {
        self.held.as_ref().map(|held| (held.commit.mainline, &held.commit.parents[..]))
    }

    /// Whether its change is here and is kept as two whole versions, as that of a bulk load is.
    pub fn is_bulk(&self) -> bool {
        self.held.as_ref().is_some_and(|held| held.commit.bulk)
    }

    /// What it did to the keys in `range`, ascending. For a [marked](CommitView::marks) key, a depot that has merged
    /// the commit gives what that does after all the writes that had not seen it.
    pub fn updates(&self, range: KeyRange) -> Result<impl Iterator<Item = Result<Update>> + Send> {
        Ok(self.changes(range)?.map_ok(|(update, _)| update))
    }

    /// The [`updates`](CommitView::updates), each with whether it is provisional. On a van that is what the author
    /// expected of taking writes back. On a depot it counts a write that this depot merged after the commit.
    pub fn changes(&self, range: KeyRange) -> Result<impl Iterator<Item = Result<(Update, bool)>> + Send> {
        let (marks, dating) = (self.held()?.marks, Dating::default());
        Ok(self.updates_working_out(range, Mark::depends_on_others)?.map(move |found| {
            let (update, is_reordered) = found?;
            let update = dating.shown_update(&self.session, update)?;
            let mark = if self.is_known { None } else { Mark::of(&self.session, marks, &update.key)? };
            Ok((update, is_reordered || mark.is_some_and(|mark| !mark.targets().is_empty())))
        }))
    }

    /// The [`updates`](CommitView::updates) as its author's branch showed them, which is what its id covers.
    pub fn updates_as_made(&self, range: KeyRange) -> Result<impl Iterator<Item = Result<Update>> + Send> {
        let (made, dating) = (self.updates_working_out(range, |_| false)?, Dating::default());
        Ok(made.map(move |found| dating.shown_update(&self.session, found?.0)))
    }

    /// What a cherry-pick repeats: the values that the author saved, and the true results of its withdrawals.
    pub(super) fn updates_to_repeat<'a>(
        &'a self,
        edit: &super::HeadEdit,
    ) -> Result<impl Iterator<Item = Result<Update>> + use<'a>> {
        let session = edit.session.clone();
        let updates = self
            .updates_working_out(KeyRange::ALL, |mark| matches!(mark, Mark::Withdraw(_) | Mark::Omit(..)))?;
        let (held, shown) = (self.held()?, edit.head.working);
        let (repeated, later) = (Repeated::of(edit, held)?, LaterWrites::after(edit, held)?);
        let updates = updates.map_ok(|it| it.0);
        let updates = repeated.after_kept_saves(&self.session, held.save_log(&self.session)?, shown, updates);
        let repeat = move |batch: Result<Vec<Update>>| -> Result<_> {
            let (batch, mut kept) = (batch?, Vec::new());
            let keys = batch.iter().map(|it| it.key.clone()).collect_vec();
            let since =
                later.as_ref().map(|it| it.since(&session, held, &keys)).transpose()?.unwrap_or_default();
            let since = since.into_iter().chain(std::iter::repeat(Since::Nothing));
            for (Update { key, old, new }, since, state) in
                itertools::izip!(batch, since, shown.states(&session, &keys)?)
            {
                if repeated.includes(&session, held, &key)? {
                    // A join replaced nothing, and so neither may its pick. Nor may it replace a later write. A value that
                    // is there already is written again only if it was withdrawn, and is no part of a split or join.
                    let is_join = !new.is_conflict()
                        && (parent_of(&key).is_none() && since == Since::Rewritten
                            || state? == new
                                && (since != Since::Withdrawn || held.changes_lot(&session, &key)?)
                            || Mark::of(&self.session, held.marks, &key)? == Some(Mark::Join));
                    kept.push(Update { key, old: if is_join { new.clone() } else { old }, new });
                }
            }
            Ok(kept)
        };
        Ok(batches(updates, |it| it.weight() + SEARCH_WEIGHT).map(repeat).flatten_ok())
    }

    /// Whether the key is provisional among the [`changes`](CommitView::changes).
    pub fn is_provisional(&self, key: impl AsRef<[u8]>) -> Result<bool> {
        let key = Bound::Included(Bytes::copy_from_slice(key.as_ref()));
        let change = self.changes(KeyRange { start: key.clone(), end: key })?.next().transpose()?;
        Ok(change.is_some_and(|(_, is_provisional)| is_provisional))
    }

    /// Each update comes with the flag of [`past::effect`].
    fn updates_working_out(
        &self,
        range: KeyRange,
        is_wanted: fn(&Mark) -> bool,
    ) -> Result<impl Iterator<Item = Result<(Update, bool)>> + Send> {
        let (session, Change { before, after }) = (&self.session, self.held()?.change);
        let marks = self.is_known.then(|| self.marks(range.clone())).transpose()?.into_iter().flatten();
        let keys = marks.filter_map_ok(move |(key, mark)| is_wanted(&mark).then_some(key));
        let ledger = current(session)?.mainline.ledger;
        let sight = Arc::new(Sight::new(session, &[]).within(ledger));
        let (mut known, searching) = (None, sight.clone());
        let searched = batches(keys, |key| key.len() + SEARCH_WEIGHT).map(move |keys| {
            let keys = keys?;
            let past = match &known {
                Some(known) => known,
                None => known.insert(Past::merged(&searching, ledger)?),
            };
            let writers = past.writers(&searching, &keys)?;
            Result::Ok(keys.into_iter().zip(writers))
        });
        let made = before.diff(session, after, range);
        let paired = join(made, searched.flatten_ok(), |update, (key, _)| update.key.cmp(key));
        let updates = paired.map(move |pair| {
            let (is_made, (key, writers)) = match pair? {
                EitherOrBoth::Left(update) => return Ok(Some((update, false))),
                EitherOrBoth::Both(_, marked) => (true, marked),
                EitherOrBoth::Right(marked) => (false, marked),
            };
            let effect = past::effect(&sight, key, (&writers, &self.earlier(&writers)?), self.entry.id)?;
            Ok(Some(effect).filter(|(update, _)| is_made || update.old != update.new))
        });
        Ok(updates.flatten_ok())
    }

    /// Those of `commits` that this replica's mainline took before it.
    fn earlier(&self, commits: &BTreeSet<CommitId>) -> Result<BTreeSet<CommitId>> {
        let order = Order::read(&self.session)?;
        let place = |id| order.place_of(&self.session, id).map(|place| (place, id));
        let own = place(self.entry.id)?;
        commits.iter().map(|&id| place(id)).filter_map_ok(|it| (it < own).then_some(it.1)).collect()
    }

    /// The keys in `range` that it did not simply write, ascending: it joined their conflicts, or withdrew other
    /// commits' writes. Such a key need not be among the [`updates`](CommitView::updates), if it reads as before.
    pub fn marks(&self, range: KeyRange) -> Result<impl Iterator<Item = Result<(Bytes, Mark)>> + Send> {
        let marks = self.held()?.marks.range(&self.session, range);
        Ok(marks.map(|entry| Ok(entry.map(|(key, mark)| (key, Mark::read(&mark)))?)))
    }

    /// The saves that it is made of, oldest first, each with how many keys it changed.
    pub fn saves(&self) -> Result<Vec<(SaveInfo, u64)>> {
        let log = self.held()?.save_log(&self.session)?;
        log.saves().zip(log.counts()?).map(|(save, counts)| Ok((save?, counts.edits))).collect()
    }

    /// Whether it has each of its saves. If a depot or an earlier release made them, or their list was damaged before it was
    /// sealed, then several may read as one.
    pub fn has_every_save(&self) -> Result<bool> {
        Ok(self.held()?.commit.carries_saves())
    }

    /// What its [`saves`](CommitView::saves) did to `key`, oldest first, each with its number. That includes the values
    /// which later saves replaced.
    pub fn saves_to(&self, key: impl AsRef<[u8]>) -> Result<Vec<(u32, Update)>> {
        self.writes(KeyRange::from(key.as_ref()..=key.as_ref()))?.collect()
    }

    /// The same for every key in `range`, ascending.
    pub fn writes(&self, range: KeyRange) -> Result<impl Iterator<Item = Result<(u32, Update)>> + Send> {
        Ok(self.held()?.save_log(&self.session)?.writes(range))
    }

    pub(super) fn held(&self) -> Result<&HeldCommit> {
        let missing = || Error::NotRetained(format!("the change of commit {}", self.entry.id.short()));
        self.held.as_ref().ok_or_else(missing)
    }
}

impl Snapshot {
    /// The commits in this version, newest first: those that mainline lacks, and then the rest in the order that
    /// this replica's mainline took them. Each comes before every commit that it had seen.
    pub fn log(&self) -> Result<impl Iterator<Item = Result<LogEntry>> + Send> {
        self.log_after(None)
    }

    /// The rest of the [log](Snapshot::log) after that commit, which is how to read it in pages.
    pub fn log_after(
        &self,
        after: Option<CommitId>,
    ) -> Result<impl Iterator<Item = Result<LogEntry>> + Send> {
        self.log_within(0..u64::MAX, after)
    }

    /// The part of [that](Snapshot::log_after) which this replica's mainline took within `times`, in Unix seconds.
    /// Commits that it has not taken, or that it was cloned with, count as of their last saves.
    ///
    /// ```
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// replica.branch("main")?.put("parcel/1", "orchard")?;
    /// let (main, time) = (replica.integrate()?.main, larchdb::parse_time("2020-01-01")?);
    /// assert_eq!(main.log_within(time..u64::MAX, None)?.count(), 1);
    /// assert_eq!(main.log_within(0..time, None)?.count(), 0);
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn log_within(
        &self,
        times: Range<u64>,
        after: Option<CommitId>,
    ) -> Result<impl Iterator<Item = Result<LogEntry>> + Send> {
        Ok(self.sift_log(times, after)?.flatten_ok())
    }

    /// The same, with `None` for each commit that was read and is of another time.
    #[doc(hidden)]
    pub fn sift_log(
        &self,
        times: Range<u64>,
        after: Option<CommitId>,
    ) -> Result<impl Iterator<Item = Result<Option<LogEntry>>> + Send> {
        let log = Log::of(self)?;
        let commits = match times == (0..u64::MAX) {
            true => Either::Left(log.commits(after)?.map_ok(|id| (id, true))),
            false => Either::Right(log.commits_within(&times, after)?),
        };
        Ok(commits.map(move |commit| {
            let (id, is_within) = commit?;
            Ok(Some(log.entry(id)?).filter(|entry| is_within || times.contains(&entry.summary.time)))
        }))
    }
}

/// The commits of one version.
pub(super) struct Log<'a> {
    session: &'a Session,
    ledger: Ledger,
    order: Order,
    /// Those that come first, because this replica's mainline has not taken them. Highest first.
    untaken: Vec<CommitId>,
}

impl<'a> Log<'a> {
    pub fn of(Snapshot { session, head, .. }: &'a Snapshot) -> Result<Log<'a>> {
        let (ledger, order) = (head.mainline.ledger, Order::read(session)?);
        let mut untaken = head.pending(session, &[])?;
        // The version may rest on another depot's mainline, which a van keeps beside its own.
        for gained in ledger.gained_since(session, current(session)?.mainline.ledger) {
            let (id, _) = gained?;
            untaken.extend((!order.lists(session, id)?).then_some(id));
        }
        Ok(Log { session, ledger, order, untaken: untaken.into_iter().rev().collect() })
    }

    pub fn commits(
        &self,
        after: Option<CommitId>,
    ) -> Result<impl Iterator<Item = Result<CommitId>> + use<'a>> {
        let Log { session, ledger, .. } = *self;
        let (untaken, after) = match after.map(|id| (id, self.untaken.iter().position(|it| *it == id))) {
            None => (&self.untaken[..], None),
            Some((_, Some(position))) => (&self.untaken[position + 1..], None),
            Some((id, None)) if ledger.has_merged(session, id)? => (&[][..], Some(id)),
            Some((id, None)) => {
                return Err(Error::NotFound { kind: "commit in this version", name: id.short() });
            }
        };
        let taken = self.order.newest_first(session, after)?.map(move |id| {
            let id = id?;
            Ok(ledger.has_merged(session, id)?.then_some(id))
        });
        Ok(Vec::from(untaken).into_iter().map(Ok).chain(taken.flatten_ok()))
    }

    /// The [`commits`](Log::commits) that may lie within `times`, each with whether its arrival shows that it does.
    fn commits_within(
        &self,
        times: &Range<u64>,
        after: Option<CommitId>,
    ) -> Result<impl Iterator<Item = Result<(CommitId, bool)>> + use<'a>> {
        let (session, ledger, order) = (self.session, self.ledger, self.order.clone());
        // Commits that a restore lost were taken again later, so a range that ends in between would omit them.
        if times.end != u64::MAX {
            super::lapses::require_none_at(session, times.end.saturating_sub(1))?;
        }
        let cloned = Timeline::last_cloned(session)?;

        let rest = self.commits(after)?.take_while(|id| id.as_ref().map_or(true, |id| self.is_untaken(*id)));
        let untaken: Vec<_> = rest.try_collect()?;
        let place = |id| order.place_of(session, id).map(|place| (place, id));
        let after = after.filter(|id| !self.is_untaken(*id)).map(place).transpose()?;
        // The log from the arrival of that number down, unless the page before ended further on.
        let from = |number: u64| {
            let next = order.taken_by(session, number + 1..=order.arrivals().max(number)).next();
            let next = next.map(|id| place(id?)).transpose()?;
            order.newest_first(session, next.into_iter().chain(after).min().map(|(_, id)| id))
        };
        let mut dated = Vec::new();
        for numbers in Timeline::within(session, times)? {
            let (first, order) = ((cloned + 1).max(*numbers.start()), order.clone());
            let run = from(*numbers.end())?.map(move |id| {
                let id = id?;
                Ok((id, order.place_of(session, id)?.arrival >= Some(first)))
            });
            dated.push(run.take_while(|it| !matches!(it, Ok((_, false)))));
        }
        let undated = from(cloned)?.map_ok(|id| (id, false));
        // A clone's first mainline has no commit that was made after it came.
        let began =
            tables::ARRIVALS.get(session, &cloned.max(1))?.filter(|_| self.order.undated().len() == 0);
        let latest = tables::UNDATED_UNTIL.get(session, &())?.or(began.map(|it| it.time));
        let undated = latest.is_none_or(|time| times.start <= time).then_some(undated).into_iter().flatten();
        let taken = dated.into_iter().flatten().chain(undated).map(move |commit| {
            let (id, is_within) = commit?;
            Ok(ledger.has_merged(session, id)?.then_some((id, is_within)))
        });
        Ok(untaken.into_iter().map(|id| Ok((id, false))).chain(taken.flatten_ok()))
    }

    pub fn is_untaken(&self, id: CommitId) -> bool {
        self.untaken.binary_search_by(|it| id.cmp(it)).is_ok()
    }

    pub fn entry(&self, id: CommitId) -> Result<LogEntry> {
        Ok(match self.ledger.summary(self.session, id)? {
            Some(summary) => {
                LogEntry { id, summary, in_mainline: true, taken: self.order.arrival_of(self.session, id)? }
            }
            None => LogEntry::pending(&held(self.session, id)?),
        })
    }
}

impl LogEntry {
    pub(crate) fn pending(held: &HeldCommit) -> LogEntry {
        LogEntry { id: held.id, summary: held.commit.summary.clone(), in_mainline: false, taken: None }
    }
}
