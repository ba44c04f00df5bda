//! Deciding what to tell a peer.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use itertools::{EitherOrBoth, Itertools};
use larch_core::replica::review::HeardHolds;
use larch_history::CommitId;
use tokio::time::{Instant, timeout};

use crate::Result;
use crate::exchange::stream::Voucher;
use crate::sync::link::message::{News, Notice, tell};
use crate::sync::link::peer::{Peer, Told};
use crate::sync::role::Tie;
use crate::sync::view::View;
use crate::sync::{Node, device};

/// How long a van gives its link to a depot to open, before it turns to other vans.
pub const DEPOT_GRACE: Duration = Duration::from_secs(5);
/// Vans only use the word to drop old changes, so it is not worth many bytes.
const MIRRORED_EVERY: Duration = Duration::from_secs(300);

/// About so many offers are remembered besides those that still stand.
const SPARE_OFFERS: usize = 4096;

/// News that is being put together for one peer.
pub struct Telling<'a> {
    pub peer: &'a Peer,
    pub view: &'a View,
    pub told: &'a mut Told,
    pub news: News,
}

impl Telling<'_> {
    pub fn fresh_starts(&mut self) {
        if self.told.fresh_starts != self.view.fresh_starts {
            self.told.fresh_starts.clone_from(&self.view.fresh_starts);
            self.news.fresh_starts = self.view.fresh_starts.clone();
        }
    }

    pub fn heir_lapses(&mut self) {
        self.news.heir_lapses = &self.view.heir_lapses - &self.told.heir_lapses;
        self.told.heir_lapses.extend(&self.news.heir_lapses);
    }

    pub fn ticks(&mut self) {
        if self.view.ticking_since.is_some() && self.told.ticked_to != self.view.commits {
            (self.told.ticked_to, self.news.ticked_to) = (self.view.commits, Some(self.view.commits));
        }
    }

    pub fn holds(&mut self, holds: HeardHolds) {
        if self.told.holds != holds {
            self.told.holds = holds.clone();
            self.news.holds = Some(holds);
        }
    }

    /// A word that `may_be_old` does not hold the next one back.
    pub fn mirrored_word(&mut self, may_be_old: bool) {
        let due = Instant::now() + if may_be_old { Duration::ZERO } else { MIRRORED_EVERY };
        let is_due =
            |word: &_| self.told.mirrored.is_none_or(|(old, due)| old != *word && Instant::now() >= due);
        self.news.mirrored_word = self.view.mirrored.filter(is_due);
        self.told.mirrored = self.news.mirrored_word.map(|word| (word, due)).or(self.told.mirrored);
    }

    pub fn sought(&mut self, sought: &BTreeSet<CommitId>) {
        if self.told.sought != *sought {
            self.told.sought = sought.clone();
            self.news.sought = Some(sought.clone());
        }
    }

    /// After [`sought`](Self::sought): those of them that a van should remember after the link, or else none.
    pub fn sought_hops(&mut self, must_last: bool) {
        let mut hops = self.view.sought.clone();
        hops.retain(|id, _| must_last && self.told.sought.contains(id));
        if self.told.sought_hops != hops {
            self.told.sought_hops.clone_from(&hops);
            self.news.sought_hops = Some(hops);
        }
    }

    pub fn vouchers(&mut self, all: &[Voucher]) {
        let told = all.iter().rposition(|it| Some(*it) == self.told.last_voucher);
        self.news.vouchers = all[told.map_or(0, |last| last + 1)..].to_vec();
        self.told.last_voucher = all.last().copied();
    }

    /// This runs at every change, beside an inbox of thousands, so it looks only at what has come since the last time.
    pub fn offer_all(&mut self) {
        let view = self.view;
        let (sequence, earlier) = self.told.inbox.take().unzip();
        if sequence == Some(view.sequence) {
            self.told.inbox = sequence.zip(earlier);
            return;
        }
        let earlier = earlier.unwrap_or_default();
        let beside = view.inbox.keys().merge_join_by(&earlier, |new, old| new.cmp(old));
        self.offer(beside.filter_map(EitherOrBoth::just_left).chain(&view.barred));
        self.told.inbox = Some((view.sequence, view.inbox.keys().copied().collect()));
    }

    /// A van may have lost its own commits, if it was restored.
    pub fn offer_its_own(&mut self) {
        self.offer(self.view.inbox_of(self.peer.name()).collect_vec().iter());
    }

    pub fn offer<'a>(&mut self, commits: impl Iterator<Item = &'a CommitId>) {
        let (view, offered) = (self.view, &mut self.told.offers);
        self.news.offers.extend(commits.filter(|id| offered.insert(**id)));
        // A link between depots lasts for months, and carries a million commits a day.
        if offered.len() > 2 * (view.inbox.len() + view.barred.len()) + SPARE_OFFERS {
            let barred = BTreeSet::from_iter(&view.barred);
            offered.retain(|id| view.inbox.contains_key(id) || barred.contains(id));
        }
    }
}

impl Node {
    /// Ends only if the peer is revoked.
    pub(in crate::sync) async fn keep_announcing(&self, peer: &Peer) -> Result<Infallible> {
        let announce = |view: &View| {
            let revoked = view.roster.standing(&peer.certificate).err();
            revoked.is_none().then(|| self.announce(peer, view));
            revoked
        };
        // Some of what a peer is told depends on time alone.
        let (is_woken_apart, look_again) = match self.tie_to(peer) {
            Tie::DepotToVan(_) => (!self.is_brief, DEPOT_GRACE),
            Tie::VanToVan(_) => (false, DEPOT_GRACE / 5),
            Tie::VanToDepot(_) | Tie::DepotToDepot(_) => (false, DEPOT_GRACE),
        };
        loop {
            let announcing = if is_woken_apart {
                peer.until(|| announce(&self.view())).left_future()
            } else {
                self.until(Some(peer), announce).right_future()
            };
            if let Ok(refusal) = timeout(look_again, announcing).await {
                return Err(refusal.into());
            }
        }
    }

    /// Sends whatever the peer has not been told, and returns how many `News` it has been sent.
    pub(in crate::sync) fn announce(&self, peer: &Peer, view: &View) -> u64 {
        let told = &mut *peer.told.lock();
        let news = self.news_for_any_peer(peer, view, told);
        let mut telling = Telling { peer, view, told, news };
        match self.tie_to(peer) {
            // Work must not travel without the holds and revocations that bear on it.
            _ if telling.told.facts.are_withheld => telling.news = News::default(),
            _ if telling.told.is_device || peer.is_device() => device::tell(self, &mut telling),
            Tie::VanToDepot(van) => van.tell_depot(&mut telling),
            Tie::VanToVan(van) => van.tell_van(&mut telling),
            Tie::DepotToVan(depot) => depot.tell_van(&mut telling),
            Tie::DepotToDepot(depot) => depot.tell_depot(&mut telling),
        }
        let Telling { told, mut news, .. } = telling;
        match self.tie_to(peer) {
            // Depots' links are fast, and each plans its steps by all that the others hold.
            Tie::DepotToDepot(_) => told.unoffered.give_all(&mut news),
            _ => told.unoffered.page(&mut news),
        }
        let is_large = |id| view.inbox.get(id).is_some_and(|it| !it.may_be_small);
        news.large_offers = news.offers.iter().positions(is_large).collect();
        if told.news_sent == 0 || news != News::default() {
            told.news_sent += 1;
            tell(&peer.caller, &Notice::News(Box::new(news)));
        }
        told.news_sent
    }

    fn news_for_any_peer(&self, peer: &Peer, view: &View, told: &mut Told) -> News {
        let taken = std::mem::take(&mut peer.state().taken);
        let mut news =
            News { facts: self.untold_facts(peer, &view.roster, &mut told.facts), taken, ..News::default() };
        // An unfinished clone may not have the changes behind its mainline, so it does not offer it.
        let may_name_head = (view.branch.is_some() || told.is_parting) && !peer.is_device();
        news.head = view.head.filter(|&head| may_name_head && told.note_head(head));
        news.has_parcel = news.head.and_then(|head| head.claim.parcel).is_some_and(|it| self.shelf.has(it));
        let head_taken = view.head_taken.filter(|_| told.news_sent == 0 && peer.is_depot());
        news.head_age = news.head.and(head_taken).and_then(|taken| self.replica.now().checked_sub(taken));
        // Only beside a head, so that it costs no message of its own.
        // The original of a passing copy would take that copy's keepsake for a sign that it had been restored itself.
        let is_due = (news.head.is_some() || told.news_sent == 0) && !self.is_passing_copy.load(Relaxed);
        news.keepsake = view.keepsake.filter(|&it| is_due && told.keepsake.replace(it) != Some(it));
        let fitness = self.fitness_told_to(peer);
        news.fitness = (std::mem::replace(&mut told.fitness, fitness) != fitness).then_some(fitness);
        peer.state().conduct.tell(&mut news);
        news
    }

    /// Offers every commit that a van has kept, to a depot whose mainline lacks some of the van's.
    pub(in crate::sync) async fn offer_everything(&self, peer: &Peer) -> Result<()> {
        let offers = self.work(|node| node.merged_commits_held()).await?;
        tracing::debug!(peer = peer.name(), ?offers, "merged commits are offered again");
        self.announce(peer, &self.view());
        peer.told.lock().unoffered.add(offers);
        self.announce(peer, &self.view());
        Ok(())
    }
}
