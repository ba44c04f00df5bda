//! Running totals of each member's work, so that a report on a night need not read its commits.
//!
//! The totals are noted every few thousand commits. A night is the difference of two notes, and the commits at each end.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::{Itertools, izip};
use larch_history::{CommitId, Ledger, Summary};
use larch_records::encoding::{decode, encode};
use larch_records::limits::limits;
use larch_store::{Batch, Session};
use larch_tree::{Edit, KeyRange, Tree};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::arrivals::{Arrival, Order};
use crate::replica::timeline::Timeline;
use crate::replica::{Lock, Replica, current, days};
use crate::tables::{ARRIVALS, Stored, TOTALS};
use crate::{FieldCounts, Result};

/// Longer than any night.
const KEPT_DAYS: u32 = 2;
/// A replica that has no totals starts so many commits back, which is about a day's at the full rate.
const FIRST_COUNTED: u64 = 1 << 20;

/// A number of commits, and their edits.
pub type Amount = (u64, FieldCounts);
/// An author's highest commit, and when it was made.
pub type Newest = (CommitId, u64);

/// The totals once the [`Order`] had some number of commits.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Totals {
    /// The last of those commits, which shows whether the order is still the same.
    last: Option<CommitId>,
    /// The number of the note before.
    previous: Option<u64>,
    /// The earliest and the latest that a commit since then was taken.
    times: [u64; 2],
    /// Each author's [`Amount`].
    #[serde(skip)]
    amounts: Tree,
    /// Each author's [`Newest`], in the latest note alone.
    #[serde(skip)]
    newest: Tree,
}

impl Stored for Totals {
    fn trees(&mut self) -> Vec<&mut Tree> {
        vec![&mut self.amounts, &mut self.newest]
    }
}

/// The work between two notes.
pub struct Stretch {
    /// How many commits the order had at each.
    pub ends: [u64; 2],
    /// The earliest and the latest that any of it was taken.
    pub times: [u64; 2],
    /// It also has those whose work came earlier, with no commits.
    pub authors: Vec<(String, Amount, Newest)>,
}

impl Stretch {
    /// The longest that ends at the latest note, and was all taken from `since` to `until`.
    pub fn within(session: &Session, order: &Order, since: u64, until: u64) -> Result<Option<Stretch>> {
        let Some((end, last)) = latest(session, order)? else { return Ok(None) };
        let (mut start, mut first, mut times) = (end, last.clone(), last.times);
        while let Some(number) = first.previous.filter(|_| since <= first.times[0] && first.times[1] <= until)
            && let Some(earlier) = TOTALS.get(session, &!number)?
        {
            times = [times[0].min(first.times[0]), times[1].max(first.times[1])];
            (start, first) = (number, earlier);
        }
        if start == end {
            return Ok(None);
        }
        let (names, newest): (Vec<_>, Vec<_>) =
            last.newest.range(session, KeyRange::ALL).process_results(|all| all.unzip())?;
        let (before, after) = (read(session, first.amounts, &names)?, read(session, last.amounts, &names)?);
        let authors = izip!(&names, before, after, newest).map(|(name, before, after, newest)| {
            let ((earlier, old), (later, new)): (Amount, Amount) =
                (before.unwrap_or_default(), after.unwrap_or_default());
            let counts = FieldCounts {
                added: new.added - old.added,
                deleted: new.deleted - old.deleted,
                changed: new.changed - old.changed,
            };
            Ok((String::from_utf8_lossy(name).into(), (later - earlier, counts), decode(&newest)?))
        });
        Ok(Some(Stretch { ends: [start, end], times, authors: authors.collect::<Result<_>>()? }))
    }
}

/// The mainline that this replica was cloned with, unless it has the dates of all that came before.
pub fn first_copy(session: &Session) -> Result<Option<Arrival>> {
    ARRIVALS.get(session, &Timeline::last_cloned(session)?)
}

/// Those of `ledger` among the commits that brought the order from one length to the other, newest first. Each comes with
/// when it was taken.
pub fn taken_between<'a>(
    session: &'a Session,
    order: &Order,
    ledger: Ledger,
    [start, end]: [u64; 2],
) -> Result<impl Iterator<Item = Result<(CommitId, u64, Summary)>> + use<'a>> {
    let (cloned, mut known) = (Timeline::last_cloned(session)?, (0, None));
    let taken = order.first_placed(session, end)?.take((end - start) as usize).map(move |placed| {
        let (id, number) = placed?;
        if known.0 != number {
            known = (number, ARRIVALS.get(session, &number)?);
        }
        Ok(known.1.zip(ledger.summary(session, id)?).map(|(arrival, summary)| {
            // A clone takes all of history at once, and only the commits can say when they were made.
            let made = if number <= cloned { summary.sealed() } else { u64::MAX };
            (id, made.min(arrival.time), summary)
        }))
    });
    Ok(taken.flatten_ok())
}

/// If a note is due: the order, the number of its commits that have been counted, and the latest note.
fn due(session: &Session) -> Result<Option<(Order, u64, Option<Totals>)>> {
    let order = Order::read(session)?;
    let latest = latest(session, &order)?;
    let start = latest.as_ref().map_or(order.placed().saturating_sub(FIRST_COUNTED), |it| it.0);
    Ok((start + limits().commits_between_totals <= order.placed())
        .then(|| (order, start, latest.map(|it| it.1))))
}

pub(in crate::replica) fn is_due(session: &Session) -> Result<bool> {
    Ok(due(session)?.is_some())
}

/// Makes one more note if it is due, and says whether it was.
pub(in crate::replica) fn count_some(replica: &Replica) -> Result<bool> {
    if !is_due(&replica.session()?)? {
        return Ok(false);
    }
    let Some(_turn) = Lock::Packs.try_take(replica.store())? else { return Ok(false) };
    let (session, mut batch) = (replica.session()?, Batch::default());
    let Some((order, start, latest)) = due(&session)? else { return Ok(false) };
    for item in TOTALS.all(&session) {
        let (key, note) = item?;
        if latest.is_none() || note.times[1].abs_diff(replica.now()) > days(KEPT_DAYS) {
            TOTALS.remove(&mut batch, &key);
        }
    }

    let (end, ledger) = (start + limits().commits_between_totals, current(&session)?.mainline.ledger);
    let (mut amounts, mut newest, mut times) = (Vec::new(), Vec::new(), [u64::MAX, 0]);
    for taken in taken_between(&session, &order, ledger, [start, end])? {
        let (id, time, summary) = taken?;
        times = [times[0].min(time), times[1].max(time)];
        amounts.push((summary.author.clone(), (1, summary.counts())));
        newest.push((summary.author, (id, summary.time)));
    }
    let old = latest.unwrap_or(Totals { times, ..Totals::default() });
    let sum = |one: Amount, other: Amount| (one.0 + other.0, one.1.plus(other.1));
    let new = Totals {
        last: last_of(&session, &order, end)?,
        previous: Some(start),
        times,
        amounts: with(&session, old.amounts, amounts, sum)?,
        newest: with(&session, old.newest, newest, Newest::max)?,
    };
    TOTALS.set(&mut batch, &!start, &Totals { newest: Tree::EMPTY, ..old });
    TOTALS.set(&mut batch, &!end, &new);
    session.commit(batch)?;
    Ok(true)
}

/// `None` if damage has taken it, or the order has been started again.
fn latest(session: &Session, order: &Order) -> Result<Option<(u64, Totals)>> {
    let Some((key, note)) = TOTALS.all(session).next().transpose()? else { return Ok(None) };
    let holds =
        !note.newest.is_empty() && !key <= order.placed() && note.last == last_of(session, order, !key)?;
    Ok(holds.then_some((!key, note)))
}

fn last_of(session: &Session, order: &Order, count: u64) -> Result<Option<CommitId>> {
    order.first_placed(session, count)?.map_ok(|(id, _)| id).next().transpose()
}

fn read<T: DeserializeOwned>(session: &Session, tree: Tree, names: &[Bytes]) -> Result<Vec<Option<T>>> {
    tree.get_many(session, names)?.iter().map(|value| value.as_deref().map(decode).transpose()).collect()
}

/// `tree`, with each author's value joined to their `new` ones.
fn with<T: Copy + Serialize + DeserializeOwned>(
    session: &Session,
    tree: Tree,
    new: Vec<(String, T)>,
    join: impl Fn(T, T) -> T,
) -> Result<Tree> {
    let mut by_name = BTreeMap::<Bytes, Vec<T>>::new();
    new.into_iter().for_each(|(name, value)| by_name.entry(name.into()).or_default().push(value));
    let old = read(session, tree, &by_name.keys().cloned().collect_vec())?;
    let edits = by_name.into_iter().zip(old).map(|((key, values), old)| {
        Ok(Edit { key, value: values.into_iter().chain(old).reduce(&join).map(|it| encode(&it)) })
    });
    Ok(tree.apply(session, edits.collect_vec())?)
}
