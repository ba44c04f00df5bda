//! Whether the fleet merges records by field.

use larch_history::Sameness;
use larch_store::{Batch, Session};
use larch_trust::{Audience, Kind, Roster, Topic, strictest};
use serde::{Deserialize, Serialize};

use super::Replica;
use super::decisions::{Decider, doubted_values, open_values};
use super::migration::editions::MergingEdition;
use crate::Result;
use crate::tables::{MERGING_POLICY, plain_record};

crate::tables::own_tables!();

plain_record!(Policy);

/// Its value is a `bool`. False is the stricter, since it makes a conflict where true would merge.
pub const MERGES_FIELDS: Topic = Topic { kind: Kind::MergingPolicy, subject: Vec::new() };

/// The effect of the fleet's decisions about merging. Every save needs it, so it is stored beside them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    // Off by default. With it, edits to different fields of one JSON record merge with no conflict; how many conflicts
    // that saves has not been measured. It is off because Larch cannot know that a record's fields are independent. Turn
    // it on where they are. Merging a key that 800 crews wrote took 53 ms, against 56 ms without:
    // journal/what-a-write-replaces.md.
    pub merges_fields: bool,
    was_ever_chosen: bool,
}

impl Policy {
    /// An upgraded replica goes by its old edition until it has a decision.
    pub fn read(session: &Session) -> Result<Policy> {
        if let Some(policy) = MERGING_POLICY.get(session, &())? {
            return Ok(policy);
        }
        let MergingEdition { number, merges_fields } = MergingEdition::read(session)?;
        Ok(Policy { merges_fields, was_ever_chosen: number > 0 })
    }

    /// Adds to `batch` the effect of the decisions in `roster`.
    pub(super) fn follow(session: &Session, batch: &mut Batch, roster: &Roster) -> Result<()> {
        if roster.decisions(&MERGES_FIELDS).next().is_none() {
            return Ok(());
        }
        let old = Policy::read(session)?;
        let policy = Policy {
            merges_fields: strictest(open_values(roster, &MERGES_FIELDS), false, |left, right| left && right),
            was_ever_chosen: old.was_ever_chosen
                || roster.decisions(&MERGES_FIELDS).any(|it| it.edition() != Some(0)),
        };
        MERGING_POLICY.set(batch, &(), &policy);
        Ok(())
    }

    /// Says who made each doubted choice, and what it is.
    pub(super) fn doubted(roster: &Roster) -> impl Iterator<Item = String> {
        let doubted = doubted_values::<bool>(roster, &MERGES_FIELDS).into_iter();
        doubted.map(|(by, is_on)| format!("{by} set --merge-fields to {is_on}"))
    }

    /// Whether any commit may merge by field. Those go on doing so once the fleet has opted out.
    pub fn may_have_merged_fields(self) -> bool {
        self.was_ever_chosen
    }

    /// When a save counts as giving a key a value that it has, or had.
    pub fn sameness(self) -> Sameness {
        if self.merges_fields { Sameness::ByValue } else { Sameness::ByText }
    }
}

impl Replica {
    /// Whether this replica's new commits allow JSON objects to merge field by field.
    pub fn merges_fields(&self) -> Result<bool> {
        self.recall_if_restored()?;
        Ok(Policy::read(&self.session()?)?.merges_fields)
    }

    /// On a depot, opts the fleet in or out of merging JSON objects field by field. Each commit records
    /// the choice that its author knew, so replicas that hear of it at different times still agree. If two depots
    /// choose without having heard of each other's choice, opting out wins.
    pub fn set_merges_fields(&self, merges_fields: bool) -> Result<()> {
        self.require_depot()?;
        self.recall_decisions()?;
        Decider::at(self, |_, decider| decider.replace(MERGES_FIELDS, Audience::Everyone, &merges_fields))
    }
}
