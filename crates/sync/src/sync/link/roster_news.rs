//! Bringing two replicas' rosters together over a link.

use std::collections::BTreeSet;
use std::ops::Range;

use itertools::Itertools;
use larch_net::Link;
use larch_records::encoding::{decode, encode};
use larch_trust::{Certificate, Comparison, Fact, FactId, Outline, PublicKey, Rank, Roster, Ruling};
use serde::{Deserialize, Serialize};

use crate::sync::Node;
use crate::sync::link::conversation::next_known;
use crate::sync::link::message::{Notice, tell};
use crate::sync::link::newcomers::{admissions_in, tell_of_newcomers};
use crate::sync::link::peer::Peer;
use crate::{Error, Result};

/// What a member may send before it is admitted, if it has a ruling to show. That lists every member.
const RULING_BYTES: u64 = 8 << 20;
/// A page ends with the fact that takes it past this.
const PAGE_BYTES: usize = 256 << 10;

/// What a peer knows of this replica's facts.
#[derive(Default)]
pub struct ToldFacts {
    /// Those that it lacked when the link opened, until they are sent.
    first: Vec<Fact>,
    /// How many of the roster's facts, in order, it has or is about to have.
    count: u64,
    /// The first count that left out another depot's [newcomer](super::newcomers), which the peer may lack.
    held_back_from: Option<u64>,
    /// Those that it sent, so that they are not sent back.
    heard: BTreeSet<FactId>,
    pub are_withheld: bool,
}

impl ToldFacts {
    /// The peer is sent none on this link.
    pub fn withhold(&mut self) {
        (self.first, self.are_withheld) = (Vec::new(), true);
    }

    pub fn has_held_back(&self) -> bool {
        self.held_back_from.is_some()
    }

    /// Where `roster` has the facts that were held back.
    pub fn held_back(&self, roster: &Roster) -> Range<u64> {
        let end = self.count.min(roster.fact_count());
        self.held_back_from.unwrap_or(end)..end
    }

    /// Those of the admissions that were held back which `roster` has.
    pub fn take_held_back<'a>(&mut self, roster: &'a Roster) -> impl Iterator<Item = &'a Fact> + use<'a> {
        let places = self.held_back(roster);
        self.held_back_from = self.held_back_from.map(|it| it.max(places.end)).filter(|&it| it < self.count);
        admissions_in(roster, places)
    }
}

/// The ruling that one end of a link has, as its greeting says.
#[derive(Clone, Copy, PartialEq)]
pub struct Ruled {
    pub rank: Option<Rank>,
    /// `None` with no ruling, and from an older build.
    pub keys: Option<RulingKeys>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct RulingKeys {
    trusted: Option<PublicKey>,
    /// The key that made the ruling, which may be one that was trusted earlier.
    signer: PublicKey,
}

impl Ruled {
    pub fn of(roster: &Roster) -> Ruled {
        let keys = roster.ruling().map(|it| RulingKeys { trusted: roster.recovery_key(), signer: it.key() });
        Ruled { rank: roster.ruling().map(Ruling::rank), keys }
    }

    /// Ranks order only the rulings of one key.
    fn would_heed(self, other: Ruled) -> bool {
        match self.keys.zip(other.keys) {
            Some((own, RulingKeys { signer, .. })) => {
                Some(signer) == own.trusted && (signer != own.signer || other.rank > self.rank)
            }
            None => other.rank > self.rank,
        }
    }
}

impl Node {
    /// The facts that must reach `peer` before any more work. It is told of newcomers at once, in notices of their own.
    pub(super) fn untold_facts(&self, peer: &Peer, roster: &Roster, told: &mut ToldFacts) -> Vec<Fact> {
        if told.are_withheld {
            return Vec::new();
        }
        let new = roster.facts_after(told.count).filter(|fact| peer.is_depot() || fact.for_vans());
        let new = Vec::from_iter(new.filter(|fact| !told.heard.contains(&fact.id())));
        let mut untold = std::mem::take(&mut told.first);
        if self.swaps_newcomers_with(peer) && new.iter().all(|fact| roster.is_newcomer(fact)) {
            let is_own = |fact: &&Fact| fact.signer() == Some(self.replica.key());
            if !told.has_held_back() && !new.iter().all(is_own) {
                told.held_back_from = Some(told.count);
                peer.changed.notify_waiters();
            }
            tell_of_newcomers(peer, new.into_iter().filter(is_own));
        } else {
            // Peers keep the order of learning, by which they tell an heir.
            tell_of_newcomers(peer, told.take_held_back(roster));
            untold.extend(new.into_iter().cloned());
        }
        told.count = told.count.max(roster.fact_count());
        untold
    }

    /// Returns once they are stored, after the newcomers that the peer told of before them.
    pub(super) async fn hear_facts(&self, peer: &Peer, mut facts: Vec<Fact>) -> Result<()> {
        let roster = self.view().roster.clone();
        facts.retain(|fact| !roster.has(fact));
        if facts.is_empty() {
            return Ok(());
        }
        peer.told.lock().facts.heard = facts.iter().map(Fact::id).collect();
        let earlier = peer.state().newcomers.clone();
        self.store_facts([earlier, facts].concat()).await
    }

    /// Every depot passes facts on, so most that come are known, and need no lock.
    pub(super) async fn store_facts(&self, mut facts: Vec<Fact>) -> Result<()> {
        let roster = self.view().roster.clone();
        facts.retain(|fact| !roster.has(fact));
        if facts.is_empty() { Ok(()) } else { self.write(|node| node.replica.learn(facts)).await }
    }

    /// The later ruling crosses before either end judges the other, since it may be what lets that end back in.
    pub(in crate::sync) async fn swap_rulings(
        &self,
        link: &mut Link,
        ours: &Roster,
        theirs: Ruled,
    ) -> Result<()> {
        if let Some(ruling) = ours.ruling().filter(|_| theirs.would_heed(Ruled::of(ours))) {
            tell(&link.caller, &Notice::Ruling(ruling.clone()));
        }
        if Ruled::of(ours).would_heed(theirs) {
            link.caller.ration(Some(RULING_BYTES));
            let Notice::Ruling(ruling) = self.next_notice(link).await? else { return Err(out_of_turn()) };
            self.write(|node| node.replica.learn(vec![Fact::Ruled(ruling)])).await?;
        }
        Ok(())
    }

    /// Sends the facts that the peer lacks and takes those that it sends, a page each way in turn. So any number
    /// cross, and a link that is cut keeps what it has carried.
    pub(in crate::sync) async fn swap_facts(&self, link: &mut Link, peer: &Peer) -> Result<()> {
        let mut untold = std::mem::take(&mut peer.told.lock().facts.first).into_iter().peekable();
        loop {
            let mut bytes = 0;
            let page = untold.peeking_take_while(|fact| {
                let fits = bytes < PAGE_BYTES;
                bytes += encode(fact).len();
                fits
            });
            let (page, has_more) = (page.collect(), untold.peek().is_some());
            tell(&link.caller, &Notice::Facts { page, has_more });
            let (page, will_send_more) = match self.next_notice(link).await? {
                Notice::Facts { page, has_more } => (page, has_more),
                Notice::Refused(refusal) => return Err(self.hear_refusal(&peer.certificate, refusal).await),
                _ => return Err(out_of_turn()),
            };
            peer.told.lock().facts.heard.extend(page.iter().map(Fact::id));
            self.store_facts(page).await?;
            self.view().roster.standing(&peer.certificate)?;
            if !has_more && !will_send_more {
                return Ok(());
            }
        }
    }

    /// Finds the facts of `ours` that the peer lacks. Equal rosters need nothing beyond the greetings' outlines.
    pub(in crate::sync) async fn compare_rosters(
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
                let (first, count) = (comparison.untold(ours), ours.fact_count());
                return Ok(ToldFacts { first, count, ..ToldFacts::default() });
            }
            tell(&link.caller, &Notice::Outline(outline));
            theirs = match self.next_notice(link).await? {
                Notice::Outline(theirs) => theirs,
                Notice::Refused(refusal) => return Err(self.hear_refusal(peer, refusal).await),
                _ => return Err(out_of_turn()),
            };
        }
    }

    /// Remembers an admitted peer's refusal, for `status`, and returns it.
    pub(in crate::sync) async fn hear_refusal(
        &self,
        peer: &Certificate,
        refusal: larch_trust::Refusal,
    ) -> Error {
        let (peer, noted) = (peer.clone(), refusal.clone());
        if let Err(error) = self.work(move |node| node.replica.note_refusal(&peer, &noted)).await {
            self.report_failure("noting a refusal", &error);
        }
        refusal.into()
    }

    pub(in crate::sync) async fn hear_of_retirement(&self) {
        if let Err(error) = self.work(|node| node.replica.note_retirement()).await {
            self.report_failure("noting a refusal", &error);
        }
    }

    async fn next_notice(&self, link: &mut Link) -> Result<Notice> {
        loop {
            match decode(&next_known(link).await?.body)? {
                Notice::KeyRetired => self.hear_of_retirement().await,
                notice => return Ok(notice),
            }
        }
    }
}

fn out_of_turn() -> Error {
    Error::Malformed("message: it came before the greeting was over".into())
}
