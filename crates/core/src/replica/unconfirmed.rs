//! What would be lost with this disk. `wait`, `sync` and a round of bundles all end by giving this one answer.

use std::fmt;

use itertools::Itertools;

use super::attachments::Summary;
use super::local_work::local_work;
use super::members::doubted::Doubted;
use super::{AttachmentCount, LocalWork, Replica};
use crate::{Error, Result};

/// What a replica holds that the depot which it has just asked does not.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Unconfirmed {
    /// From a depot: its commits, whether merged, waiting, held or barred.
    pub commits: u64,
    /// From a depot that ends a round of bundles: the commits that it has gained since it began the round.
    pub newer_commits: u64,
    /// From a depot that ends a round of bundles: changes to members and policies, and acceptances of held work.
    pub decisions: u64,
    /// From a depot: purges and policies of a key that is out, which its operator has yet to repeat or dismiss.
    pub doubted_words: u64,
    /// From a depot: whether it is still served, and so may take more work after the answer.
    pub is_served: bool,
    /// From a van: whether a program kept saving until the wait ended.
    pub has_newer_saves: bool,
    /// From a depot, the attachments that it keeps. From a van, those that it attached or carries.
    pub attachments: AttachmentCount,
    /// From a depot: its purges.
    pub purges: u64,
    /// Work on local branches and tags, which is never sent.
    pub local_work: Vec<LocalWork>,
    /// Why attachments were not taken, if that is known.
    pub obstacle: Option<String>,
}

impl Unconfirmed {
    /// The part that needs no question: local work, and on a van the attachments that no depot had when last asked.
    pub fn read(replica: &Replica) -> Result<Unconfirmed> {
        let (session, mut attachments) = (replica.session()?, AttachmentCount::default());
        let mut at_no_depot = replica.attachments().at_no_depot(&session)?;
        at_no_depot.retain(|it| !replica.attachments().is_judged_by_name(it));
        at_no_depot.iter().for_each(|it| attachments.add(it.holding.bytes));
        let is_stuck = !at_no_depot.is_empty() && at_no_depot.iter().all(|it| it.is_damaged);
        let damage = is_stuck.then(|| {
            "those files are missing or damaged here. Check that their volume is mounted, and if \
             they are lost for good, add --except-local"
                .into()
        });
        Ok(Unconfirmed {
            attachments,
            local_work: local_work(&session, replica.default_branch())?,
            doubted_words: if replica.is_depot() {
                Doubted::warnings(&session, &*replica.roster(&session)?)?.len() as u64
            } else {
                0
            },
            obstacle: damage.or(Summary::read(&session)?.obstacle),
            ..Unconfirmed::default()
        })
    }

    /// Leaves out local branches and tags, and newer work, for a replica that will not be wiped.
    pub fn except_local(self) -> Unconfirmed {
        Unconfirmed {
            local_work: Vec::new(),
            newer_commits: 0,
            decisions: 0,
            doubted_words: 0,
            is_served: false,
            has_newer_saves: false,
            ..self
        }
    }

    /// Whether there is nothing.
    pub fn is_empty(&self) -> bool {
        self.parts().is_empty()
    }

    /// Fails with [`Error::Unconfirmed`] unless there is nothing.
    pub fn require_none(self) -> Result<()> {
        if self.is_empty() { Ok(()) } else { Err(Error::Unconfirmed(self.into())) }
    }

    /// Each kind that there is any of, in words.
    pub fn parts(&self) -> Vec<String> {
        let Unconfirmed {
            commits,
            newer_commits,
            decisions,
            doubted_words,
            is_served,
            has_newer_saves,
            attachments,
            purges,
            local_work,
            obstacle: _,
        } = self;
        let some = |count, noun| format!("{count} {noun}{}", if count == 1 { "" } else { "s" });
        let counts =
            [(commits + newer_commits, "commit"), (attachments.count, "attachment"), (*purges, "purge")];
        let local = local_work.iter().map(|it| format!("{} on {}", some(it.edits, "edit"), it.name));
        let local =
            local.chain(has_newer_saves.then(|| "the latest work of a program that keeps saving".into()));
        let decided = (*decisions > 0)
            .then(|| format!("{} on members, policy or held work", some(*decisions, "decision")));
        let counted = counts.into_iter().filter(|it| it.0 > 0).map(|(count, noun)| some(count, noun));
        let doubted = (*doubted_words > 0)
            .then(|| "the purges or policies that `larch status` asks you to repeat or dismiss".into());
        let served = is_served.then(|| "any work that comes later, since this depot is still served".into());
        counted.chain(decided).chain(doubted).chain(local).chain(served).collect()
    }
}

impl fmt::Display for Unconfirmed {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(
            out,
            "keep this disk, since the depot that was asked lacks {}",
            self.parts().iter().format(", ")
        )?;
        if let Some(obstacle) = self.obstacle.as_ref().filter(|_| self.attachments.count > 0) {
            write!(out, "; {obstacle}")?;
        }
        if self.is_served {
            write!(out, ". To retire this depot, stop serving it and try again")?;
        }
        if !self.local_work.is_empty() {
            write!(out, ". A local branch or tag is never sent, so merge it or delete it")?;
        }
        Ok(())
    }
}
