//! A shortcut for a key that one crew commits more often than mainline comes back.
//!
//! Each such write is made over a pending one, so none buries, and the key's window reaches back to the first. So a
//! depot remembers in memory the key's *survivor*: the highest writer, in a window of only [simple](is_simple) writes,
//! if all the others there are replaced.
//!
//! Take a simple write that descends from the survivor, was shown its value, and has all that its ledger had. Its window
//! is the survivor's with itself on top, and it replaces the survivor. So it is the next survivor, and the key has its
//! value, just as a replay would find. That rests on nothing that a commit could lie about.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::Itertools;
use larch_store::Session;
use larch_tree::Hash;
use parking_lot::Mutex;

use super::contest::Contest;
use super::ledger_line::LedgerLine;
use super::reader::KeyReader;
use super::settle::Act;
use super::sight::Answers;
use super::superseded::Risk;
use super::{CommitId, Ledger, Sight, State};
use crate::Result;

/// A shorter window is not worth remembering.
const FEWEST_WRITES: usize = 4;
/// Past this, all are forgotten. Each key that is still hot is then replayed once.
const MOST_BYTES: usize = 32 << 20;
const BYTES_BESIDE_A_KEY: usize = 128;

/// The survivors, during one step. It must [take](HotKeys::take) those of all the keys that it writes.
#[derive(Default)]
pub struct HotKeys {
    survivors: Mutex<Survivors>,
    /// Whether the first ledger includes the second.
    includes: Answers<[Hash; 2], bool>,
}

#[derive(Default)]
struct Survivors {
    of: BTreeMap<Bytes, CommitId>,
    bytes: usize,
}

/// What the last step left, with the ledger that it holds for.
#[derive(Default)]
struct BetweenSteps(Mutex<Option<(Hash, Survivors)>>);

impl HotKeys {
    /// There are none unless this process has just made `ledger` by a step.
    pub fn left_at(session: &Session, ledger: Ledger) -> HotKeys {
        let left = session.memo::<BetweenSteps>().0.lock().take_if(|(root, _)| *root == ledger.hash());
        HotKeys { survivors: left.map(|(_, it)| it).unwrap_or_default().into(), ..HotKeys::default() }
    }

    pub fn leave_at(self, session: &Session, ledger: Ledger) {
        *session.memo::<BetweenSteps>().0.lock() = Some((ledger.hash(), self.survivors.into_inner()));
    }

    /// Removes and returns the survivors of ascending `contests`.
    pub fn take(&self, contests: &[Contest]) -> BTreeMap<Bytes, CommitId> {
        let Some((first, last)) = contests.first().zip(contests.last()) else { return BTreeMap::new() };
        let Survivors { of, bytes } = &mut *self.survivors.lock();
        let is_among = |key: &Bytes, _: &mut _| contests.binary_search_by_key(&key, Contest::key).is_ok();
        let taken = of.extract_if(first.key().clone()..=last.key().clone(), is_among);
        taken.inspect(|(key, _)| *bytes -= key.len() + BYTES_BESIDE_A_KEY).collect()
    }

    /// The key's state, if each write of the `contest` in turn takes the place of the `survivor`.
    pub fn follow(&self, reader: &KeyReader, survivor: CommitId, contest: &Contest) -> Result<Option<State>> {
        let (sight, writers) = (reader.sight, contest.writes.iter().map(|write| write.commit));
        for (last, next) in [survivor].into_iter().chain(writers.clone()).tuple_windows() {
            let next = sight.commit(next)?;
            if !sight.descends_from(&next, last)?
                || !self.includes(sight.session, next.ledger, sight.commit(last)?.ledger)?
            {
                return Ok(None);
            }
        }
        let mut last = reader.act(survivor)?;
        for next in writers {
            let next = reader.act(next)?;
            if !was_shown(&next, &last) || !is_simple(reader, &next)? {
                return Ok(None);
            }
            last = next;
        }
        self.remember(reader.key, last.id);
        Ok(Some(last.new))
    }

    /// Notes the survivor of a replayed window, if it has one. `acts` are those not `buried`, and ascend.
    pub fn learn(
        &self,
        reader: &KeyReader,
        acts: &[&Act],
        mut buried: impl Iterator<Item = Result<Act>>,
    ) -> Result<()> {
        let Some((highest, others)) = acts.split_last().filter(|_| acts.len() >= FEWEST_WRITES) else {
            return Ok(());
        };
        for act in acts {
            if !is_simple(reader, act)? {
                return Ok(());
            }
        }
        for (at, act) in others.iter().enumerate() {
            if !is_replaced(reader.sight, act, &acts[at + 1..])? {
                return Ok(());
            }
        }
        // The replay did not need these, so damage to one must not hold up the step.
        if buried.all(|act| act.and_then(|act| is_simple(reader, &act)).unwrap_or(false)) {
            self.remember(reader.key, highest.id);
        }
        Ok(())
    }

    fn remember(&self, key: &Bytes, survivor: CommitId) {
        let mut survivors = self.survivors.lock();
        if survivors.bytes > MOST_BYTES {
            *survivors = Survivors::default();
        }
        survivors.bytes += key.len() + BYTES_BESIDE_A_KEY;
        // A key that is not copied keeps its whole node in memory.
        survivors.of.insert(Bytes::copy_from_slice(key), survivor);
    }

    fn includes(&self, session: &Session, later: Ledger, earlier: Ledger) -> Result<bool> {
        Ok(LedgerLine::of(session).leads(earlier, later)
            || self.includes.get_or([later.hash(), earlier.hash()], || later.includes(session, earlier))?)
    }
}

/// Whether the act replaces one whole value with another, and no further rule can bear on it.
fn is_simple(reader: &KeyReader, act: &Act) -> Result<bool> {
    let (sight, held) = (reader.sight, reader.sight.commit(act.id)?);
    let has_more_rules = act.is_by_field
        || act.is_format_1
        || act.lot.has_lineage
        || sight.has_lost_ancestor(&held)?
        || sight.is_footed(act.id)?
        || sight.forks()?.is_suspect(sight, act.id)?
        || Risk::of(sight, &held, reader.key, [&act.old, &act.new])?.is_some();
    Ok(act.is_plain() && !has_more_rules)
}

fn was_shown(later: &Act, act: &Act) -> bool {
    act.new.values().all(|value| later.old.holds(value))
}

fn is_replaced(sight: &Sight, act: &Act, higher: &[&Act]) -> Result<bool> {
    for later in higher.iter().filter(|later| was_shown(later, act)) {
        if sight.saw(later.id, act.id)? {
            return Ok(true);
        }
    }
    Ok(false)
}
