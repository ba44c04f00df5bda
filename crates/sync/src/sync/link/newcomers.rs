//! Telling the other depots of [newcomers](Roster::is_newcomer), of whom thousands may join in a minute.
//!
//! No work depends on such an admission, so it is stored beside the link and holds up nothing that follows it. Only
//! the depot that signed it sends it at once, and any whose peer has no link to that one. The others pass it on if two
//! rosters still differ a little later.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use itertools::Itertools;
use larch_trust::{Comparison, Fact, Outline, PublicKey, Roster};
use tokio::time::{Instant, sleep};

use crate::Result;
use crate::sync::Node;
use crate::sync::link::message::{Notice, Request, ask, tell};
use crate::sync::link::peer::Peer;

/// Those that come on one link within this time share a commit.
const STORED_EVERY: Duration = Duration::from_millis(250);
/// By then every depot that is linked to a newcomer's own has stored it.
const QUIET_FOR: Duration = Duration::from_secs(2);
/// Joins may never pause, and a link to a newcomer's own depot may fail before it has told of that.
const HELD_BACK_FOR: Duration = Duration::from_secs(15);
const MOST_IN_A_NOTICE: usize = 512;

pub fn outline_of(roster: &Roster) -> Outline {
    Comparison::new(roster, true).outline()
}

pub fn admissions_in(roster: &Roster, places: Range<u64>) -> impl Iterator<Item = &Fact> {
    let facts = roster.facts_after(places.start).dropping_back(roster.facts_after(places.end).count());
    facts.filter(|fact| matches!(fact, Fact::Admitted(_)))
}

pub fn tell_of_newcomers<'a>(depot: &Peer, admissions: impl Iterator<Item = &'a Fact>) {
    for page in &admissions.cloned().chunks(MOST_IN_A_NOTICE) {
        tell(&depot.caller, &Notice::Newcomers(page.collect()));
    }
}

impl Node {
    /// A one-off sync must leave nothing for later.
    pub(super) fn swaps_newcomers_with(&self, peer: &Peer) -> bool {
        self.replica.is_depot() && peer.is_depot() && !self.is_brief && !peer.is_brief
    }

    pub(super) fn far_depots(&self) -> BTreeSet<PublicKey> {
        let tells = |it: &Peer| self.swaps_newcomers_with(it) && !it.state().conduct.is_silent;
        let mut far = BTreeSet::from_iter(self.view().roster.depots().map(|it| it.key()));
        self.depots().iter().filter(|it| tells(it)).for_each(|it| _ = far.remove(&it.certificate.key()));
        far.remove(&self.replica.key());
        far
    }

    pub(super) async fn hear_newcomers(&self, peer: &Peer, mut admissions: Vec<Fact>) -> Result<()> {
        let roster = self.view().roster.clone();
        admissions.retain(|it| !roster.has(it));
        // One of its own that a depot lacks shows that it was restored.
        let can_wait = |it: &Fact| roster.is_newcomer(it) && it.signer() != Some(self.replica.key());
        if !self.swaps_newcomers_with(peer) || !admissions.iter().all(can_wait) {
            return self.hear_facts(peer, admissions).await;
        }
        peer.state().newcomers.append(&mut admissions);
        peer.changed.notify_waiters();
        Ok(())
    }

    /// Any failure ends the link, and the next one finds what is lacking.
    pub(super) async fn keep_swapping_newcomers(&self, peer: &Peer) -> Result<Infallible> {
        if !self.swaps_newcomers_with(peer) {
            return std::future::pending().await;
        }
        tokio::select! { biased;
            ended = self.keep_storing_newcomers(peer) => ended,
            ended = self.keep_passing_newcomers_on(peer) => ended,
        }
    }

    async fn keep_storing_newcomers(&self, peer: &Peer) -> Result<Infallible> {
        loop {
            // They stay listed until they are stored, so that no later fact overtakes them.
            let heard = peer.until(|| Some(peer.state().newcomers.clone()).filter(|it| !it.is_empty())).await;
            let count = heard.len();
            self.store_facts(heard).await?;
            peer.state().newcomers.drain(..count);
            sleep(STORED_EVERY).await;
        }
    }

    /// An operator who revokes a depot must be shown whom it has admitted, also at a depot that has no link to it.
    async fn pass_on_from_afar(&self, peer: &Peer, roster: &Roster, places: Range<u64>) -> Result<()> {
        if places.is_empty() {
            return Ok(());
        }
        let far: BTreeSet<PublicKey> = ask(&peer.caller, &Request::FarDepots).await?;
        let is_from_afar = |fact: &&Fact| fact.signer().is_some_and(|it| far.contains(&it));
        tell_of_newcomers(peer, admissions_in(roster, places).filter(is_from_afar));
        Ok(())
    }

    async fn keep_passing_newcomers_on(&self, peer: &Peer) -> Result<Infallible> {
        let mut looked_at = 0;
        loop {
            peer.until(|| peer.told.lock().facts.has_held_back().then_some(())).await;
            let due = Instant::now() + HELD_BACK_FOR;
            let roster = loop {
                let roster = self.view().roster.clone();
                let Range { start, end } = peer.told.lock().facts.held_back(&roster);
                self.pass_on_from_afar(peer, &roster, start.max(looked_at)..end).await?;
                looked_at = end;
                sleep(QUIET_FOR).await;
                if self.view().roster.fact_count() == roster.fact_count() || Instant::now() >= due {
                    break roster;
                }
            };
            let theirs: Outline = ask(&peer.caller, &Request::Outline).await?;
            let held_back = peer.told.lock().facts.take_held_back(&roster);
            if theirs != outline_of(&roster) {
                tell_of_newcomers(peer, held_back);
            }
        }
    }
}
