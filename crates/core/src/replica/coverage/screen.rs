//! Keeping from a limited member what its own keys say about other ranges.
//!
//! A lineage holds the records of a whole split or join, and a commit's message may be about any key that it wrote.

use bytes::Bytes;
use itertools::Itertools;
use larch_history::superseded::{Lineage, parent_of};
use larch_history::{CommitId, Ledger, State, Summary, Tally, Update, Version, first_outside};
use larch_store::Session;
use larch_tree::{Coverage, KeyRange};
use larch_trust::Certificate;

use crate::tables::COMMITS;
use crate::{Access, KeyWrite, Result, TakenBack};

/// All that a server tells a device of its keys passes through this.
#[derive(Default)]
pub struct Screen {
    only: Option<Coverage>,
}

impl Screen {
    pub fn of(member: &Certificate) -> Screen {
        Screen { only: Access::of(member).only }
    }

    /// The member's slice of `whole`. Only what differs from the slice that it `holds` is read.
    pub fn slice(
        &self,
        session: &Session,
        whole: Version,
        keys: &Coverage,
        holds: Version,
    ) -> Result<Version> {
        let slice = whole.slice(session, keys)?;
        if self.only.is_none() {
            return Ok(slice);
        }
        let withheld =
            holds.diff(session, slice, KeyRange::ALL).filter_map_ok(|Update { key, new, .. }| {
                Some(self.state(&key, new.clone())).filter(|it| *it != new).map(|state| (key, state))
            });
        slice.apply(session, withheld)
    }

    /// The same, by editing the slice that it `holds`, which differs from `whole` in no keys but the `changed`.
    pub fn edit(
        &self,
        session: &Session,
        whole: Version,
        changed: &[Bytes],
        holds: Version,
    ) -> Result<Version> {
        let states = changed.iter().zip(whole.states(session, changed)?);
        holds.apply(session, states.map(|(key, state)| Ok((key.clone(), self.state(key, state?)))))
    }

    /// A write to one of the member's keys, as its history shows that.
    pub fn write(&self, session: &Session, mut write: KeyWrite) -> Result<KeyWrite> {
        if !self.shows(session, write.entry.id)? {
            write.entry.summary = Summary { tally: None, ..bare(write.entry.summary) };
        }
        let Update { key, old, new } = write.update;
        write.merged = write.merged.map(|state| self.state(&key, state));
        write.update = Update { old: self.state(&key, old), new: self.state(&key, new), key };
        Ok(write)
    }

    /// The entry in `ledger` of a commit under the member's name, which may have had other limits then.
    pub fn entry(&self, session: &Session, ledger: Ledger, id: CommitId) -> Result<Option<Bytes>> {
        match ledger.summary(session, id)? {
            Some(summary) if !self.shows(session, id)? => Ok(Some(bare(summary).to_entry())),
            _ => Ok(ledger.0.get(session, &id.to_bytes())?),
        }
    }

    /// Word that work under the member's name was taken back.
    pub fn notice(&self, session: &Session, notice: TakenBack) -> Result<TakenBack> {
        if self.shows(session, notice.commit)? {
            return Ok(notice);
        }
        let TakenBack { commit, by, is_rejection, heard, keys: _, message: _ } = notice;
        Ok(TakenBack { commit, by, is_rejection, heard, keys: 1, message: String::new() })
    }

    /// Whether the commit is known to write only keys that the member may read.
    fn shows(&self, session: &Session, id: CommitId) -> Result<bool> {
        let Some(only) = &self.only else { return Ok(true) };
        let Some(held) = COMMITS.if_here(session, &id)? else { return Ok(false) };
        Ok(first_outside(session, held.keyed_trees(), only)?.is_none())
    }

    fn state(&self, key: &[u8], state: State) -> State {
        match self.only.as_ref().filter(|_| parent_of(key).is_some()) {
            Some(only) => Lineage::shown_within(only, state),
            None => state,
        }
    }
}

/// Who made a commit, and when. Every field is named, so that a new one needs a decision here.
fn bare(summary: Summary) -> Summary {
    let Summary { author, time, span, delay, life, branch: _, message: _, edits: _, tally, imports: _ } =
        summary;
    let (branch, message, tally) = (String::new(), String::new(), tally.map(|_| Tally::default()));
    Summary { author, time, span, delay, life, branch, message, edits: 1, tally, imports: None }
}
