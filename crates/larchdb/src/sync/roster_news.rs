//! Bringing two replicas' rosters together over a link.

use std::collections::BTreeSet;

use larch_net::Link;
use larch_trust::{Certificate, Comparison, Fact, FactId, Outline, Rank, Roster};

use super::Node;
use super::conversation::next_known;
use super::message::{Notice, tell};
use crate::encoding::decode;
use crate::{Error, Result};

/// What a member may send before it is admitted, if it has a ruling to show. That lists every member.
const RULING_BYTES: u64 = 1 << 20;

/// What a peer knows of this replica's facts.
#[derive(Default)]
pub struct ToldFacts {
    /// Those that it lacked when the link opened, until they are sent.
    first: Vec<Fact>,
    /// How many of the roster's facts, in order, it has or is about to have.
    count: usize,
    /// Those that it sent, so that they are not sent back.
    heard: BTreeSet<FactId>,
}

impl ToldFacts {
    pub fn hear(&mut self, facts: &[Fact]) {
        self.heard = facts.iter().map(Fact::id).collect();
    }

    pub fn take_untold(&mut self, roster: &Roster, is_depot: bool) -> Vec<Fact> {
        let mut untold = std::mem::take(&mut self.first);
        if roster.facts().len() > self.count {
            let new = roster.facts().skip(self.count).filter(|fact| is_depot || fact.for_vans());
            untold.extend(new.filter(|fact| !self.heard.contains(&fact.id())).cloned());
            self.count = roster.facts().len();
        }
        untold
    }
}

impl Node {
    /// The later ruling crosses before either end judges the other, since it may be what lets that end back in.
    pub(super) async fn swap_rulings(
        &self,
        link: &mut Link,
        ours: &Roster,
        theirs: Option<Rank>,
    ) -> Result<()> {
        let rank = ours.ruling().map(|ruling| ruling.rank());
        if let Some(ruling) = ours.ruling().filter(|_| rank > theirs) {
            tell(&link.caller, &Notice::Ruling(ruling.clone()));
        } else if theirs > rank {
            link.caller.ration(Some(RULING_BYTES));
            let Notice::Ruling(ruling) = next_notice(link).await? else { return Err(out_of_turn()) };
            self.write(|node| node.replica.learn(vec![Fact::Ruled(ruling)])).await?;
        }
        Ok(())
    }

    /// Finds the facts of `ours` that the peer lacks. Equal rosters need nothing beyond the greetings' outlines.
    pub(super) async fn compare_rosters(
        &self,
        link: &mut Link,
        peer: &Certificate,
        (ours, mut comparison): (&Roster, Comparison),
        mut theirs: Outline,
    ) -> Result<ToldFacts> {
        loop {
            comparison.hear(&theirs);
            let outline = comparison.outline();
            if outline.is_empty() {
                let (first, count) = (comparison.untold(ours), ours.facts().len());
                return Ok(ToldFacts { first, count, heard: BTreeSet::new() });
            }
            tell(&link.caller, &Notice::Outline(outline));
            theirs = match next_notice(link).await? {
                Notice::Outline(theirs) => theirs,
                Notice::Refused(refusal) => return Err(self.hear_refusal(peer, refusal).await),
                _ => return Err(out_of_turn()),
            };
        }
    }

    /// Remembers an admitted peer's refusal, for `status`, and returns it.
    pub(super) async fn hear_refusal(&self, peer: &Certificate, refusal: larch_trust::Refusal) -> Error {
        let (peer, noted) = (peer.clone(), refusal.clone());
        if let Err(error) = self.work(move |node| node.replica.note_refusal(&peer, &noted)).await {
            self.report_failure("noting a refusal", &error);
        }
        refusal.into()
    }
}

async fn next_notice(link: &mut Link) -> Result<Notice> {
    decode(&next_known(link).await?.body)
}

fn out_of_turn() -> Error {
    Error::Malformed("message: it came before the greeting was over".into())
}
