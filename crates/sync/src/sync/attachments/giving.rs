//! Passing on the attachments that are owed: from a van to a depot or a carrier, and from a depot to a second one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use itertools::Itertools;
use larch_attachments::Id;
use larch_core::replica::attachments::{Holding, Place, Source};
use larch_records::encoding::digest;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tracing_mutex::parkinglot::Mutex;

use super::message::{Call, MOST_HOPS, PAGE, Question, Standing, Verdict, Word};
use super::{GIVING, Porter};
use crate::Result;
use crate::sync::link::peer::Peer;
use crate::sync::role::Tie;
use crate::sync::view::View;
use crate::sync::waiting::patience::Awaited;

/// Attachments that are offered at once, so that the link does not idle between them.
pub const AT_ONCE: usize = 6;
/// A new link is left to the day's edits, which take a moment to seal and pack, for at most this long.
const HEAD_START: Duration = Duration::from_secs(5);
/// While anything is owed, the peer is asked again, ever more rarely.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
/// For how long a depot that has refused one is the last choice for the others.
const PASSED_OVER: Duration = Duration::from_secs(300);
const CHECK_EVERY: Duration = Duration::from_secs(24 * 3600);

/// A round of uploads goes on for at least this long before new attachments end it, since that drains the link.
const SHORTEST_ROUND: Duration = Duration::from_secs(10);

/// Notices new attachments during a round of uploads. They may be smaller than those under way, which resume later.
struct Newcomers {
    began: Instant,
    uses: u64,
    owed: u64,
}

impl Newcomers {
    fn after(view: &View) -> Newcomers {
        Newcomers { began: Instant::now(), uses: view.attachment_uses, owed: view.attachments.owed }
    }

    /// Reading one moves only the first count, and a depot's word of one only the second.
    fn end_the_round(&self, view: &View) -> bool {
        view.attachment_uses != self.uses
            && view.attachments.owed != self.owed
            && self.began.elapsed() >= SHORTEST_ROUND
    }
}

fn has_lately_refused(peer: &Peer) -> bool {
    peer.attachments.refused.lock().is_some_and(|at| at.elapsed() <= PASSED_OVER)
}

impl Porter<'_> {
    pub(super) async fn keep_giving(self, peer: &Arc<Peer>) -> Result<()> {
        if matches!(self.0.tie_to(peer), Tie::DepotToVan(_)) || peer.is_device() {
            return std::future::pending().await;
        }
        self.0
            .until(Some(peer), |view| {
                (view.attachments.owed > 0 && peer.state().news_heard > 0).then_some(())
            })
            .await;
        let name = self.0.replica.name();
        let has_sent = |view: &View| (!view.has_saves() && view.due_to_merge(name).is_none()).then_some(());
        _ = timeout_at(peer.since + HEAD_START, self.0.until(None, has_sent)).await;
        // A change in the first part calls for asking about all that is owed, and in the second about what is new.
        let signs = |view: &View| {
            let ways = Vec::from_iter(self.onward().iter().map(|it| it.since));
            ((view.tickets.taken(), ways), (view.attachments.owed, view.uncommitted_attachments))
        };
        let (mut seen, mut pause, mut due) = (signs(&self.0.view()), FIRST_PAUSE, Instant::now());
        loop {
            let is_due = Instant::now() >= due;
            // A depot gains attachments all night, and each would offer a full peer all the others again.
            let rests = !is_due && self.are_depots(peer) && has_lately_refused(peer);
            let has_given = !rests && self.is_outlet(peer) && self.give(peer, is_due).await?;
            if is_due || has_given {
                pause = if has_given { FIRST_PAUSE } else { LONGEST_PAUSE.min(pause * 2) };
                due = Instant::now() + pause;
            }
            if let Ok(now) =
                timeout_at(due, self.0.until(None, |view| Some(signs(view)).filter(|it| *it != seen))).await
            {
                if now.0 != seen.0 {
                    (pause, due) = (FIRST_PAUSE, Instant::now());
                }
                seen = now;
            }
        }
    }

    /// Whether what is owed goes to this peer. A van gives it to its best way to a depot, and to no other.
    fn is_outlet(self, peer: &Arc<Peer>) -> bool {
        let best = || self.onward().into_iter().min_by_key(|it| !it.state().counts());
        self.are_depots(peer) || best().is_some_and(|best| Arc::ptr_eq(&best, peer))
    }

    /// Each depot in reach is second for an equal share, and the same one is chosen at each try.
    fn is_second_for(self, peer: &Peer, id: Id) -> bool {
        let rank = |it: &Peer| {
            let is_willing = !has_lately_refused(it);
            (is_willing, digest("larch second depot", &(id, it.certificate.key())))
        };
        let own = rank(peer);
        self.onward().iter().all(|other| rank(other) <= own)
    }

    /// Sends what is owed. Unless `asks_all`, it skips what a depot is known to have. True if it sent any.
    pub(super) async fn give(self, peer: &Arc<Peer>, asks_all: bool) -> Result<bool> {
        let waits = self.0.view().tickets.taken();
        let (mut has_given, mut is_checked) = (false, true);
        // A depot may have lost what it once confirmed, so each link and each wait asks about that again.
        if asks_all && !self.are_depots(peer) && *peer.attachments.checked_after_waits.lock() != Some(waits) {
            peer.attachments.carried.lock().clear();
            // Checking a large cache can outlast a link, so new files go first.
            if self.read(|it| it.page(&[Place::Cached], None, PAGE)).await?.len() == PAGE {
                has_given = Box::pin(self.go_through_owed(peer, false, 0)).await?;
            }
            let resumed = (*self.0.cache_check.lock()).filter(|it| it.0 == waits).map(|it| it.1);
            let on_page = |last| *self.0.cache_check.lock() = Some((waits, last));
            is_checked = self.check_after(peer, resumed, on_page).await?;
            *self.0.cache_check.lock() = None;
            // The depot may have been restored between the two links.
            *peer.attachments.checked_after_waits.lock() = (is_checked && resumed.is_none()).then_some(waits);
        }
        Ok(self.go_through_owed(peer, asks_all, if is_checked { waits } else { 0 }).await? || has_given)
    }

    /// The rest of what is here has been confirmed since so many `waits` had begun.
    async fn go_through_owed(self, peer: &Arc<Peer>, asks_all: bool, waits: u64) -> Result<bool> {
        let are_depots = self.are_depots(peer);
        let (mut after, mut has_given, mut has_all_words, mut obstacle) = (None, false, true, None);
        let was_cut_short = AtomicBool::new(false);
        loop {
            let newcomers = Newcomers::after(&self.0.view());
            let goes_on = || {
                let ends = newcomers.end_the_round(&self.0.view());
                was_cut_short.fetch_or(ends, Relaxed);
                !ends
            };
            let mut page = self.read(move |it| it.page(&[Place::Owed], after, PAGE)).await?;
            let Some(&(last, _)) = page.last() else {
                if !was_cut_short.swap(false, Relaxed) {
                    break;
                }
                after = None;
                continue;
            };
            after = Some(last);
            page.retain(|(id, it)| {
                if are_depots { self.is_second_for(peer, *id) } else { asks_all || it.depots.is_empty() }
            });
            let unnamed = self.read(|it| it.unnamed()).await?;
            page.retain(|(id, _)| !unnamed.contains(id));
            page.sort_by_key(|(_, it)| (it.bytes.checked_ilog2(), it.used));
            let lacked = self.hear_standing(peer, page.iter().map(|it| it.0).collect()).await?;
            has_all_words &= lacked.is_some();
            // A van that knows no way to a depot may still drive to one. It carries only this crew's own.
            let unsent =
                |(id, it): &(Id, Holding)| (it.source == Source::Own && it.depots.is_empty()).then_some(*id);
            let mut lacked = lacked.unwrap_or_else(|| page.iter().filter_map(unsent).collect());
            lacked.retain(|id| !peer.attachments.carried.lock().contains(id));
            if are_depots {
                lacked = self.at_no_other_depot(peer, lacked).await;
            }
            let mut has_failed_all = !lacked.is_empty();
            let mut uploads = stream::iter(lacked.into_iter().take_while(|_| goes_on()))
                .map(|id| self.deliver(peer, id, goes_on))
                .buffer_unordered(AT_ONCE);
            while let Some(outcome) = uploads.next().await {
                match outcome {
                    Ok(is_sent) => (has_given, has_failed_all) = (has_given || is_sent, false),
                    Err(error) if peer.caller.is_closed() => return Err(error),
                    Err(error) => {
                        self.0.report_failure(GIVING, &error);
                        *peer.attachments.refused.lock() = Some(Instant::now());
                        obstacle.get_or_insert(error.to_string());
                    }
                }
            }
            // After a lost depot there may be thousands of pages.
            if are_depots && has_failed_all {
                break;
            }
        }
        if asks_all || obstacle.is_some() {
            let waits = if asks_all && has_all_words { waits } else { 0 };
            self.write(move |it| it.note_try(waits, obstacle)).await?;
        }
        Ok(has_given)
    }

    /// A depot other than the chosen one may have them already: a van gave them to both, or it has only changed its key.
    async fn at_no_other_depot(self, chosen: &Arc<Peer>, mut ids: Vec<Id>) -> Vec<Id> {
        let mut others = self.onward();
        others.retain(|it| !Arc::ptr_eq(it, chosen));
        let asking =
            others.iter().map(|it| timeout(Awaited::Route.limit(), self.hear_standing(it, ids.clone())));
        for lacked in join_all(asking).await.into_iter().flatten().flatten().flatten() {
            let lacked = BTreeSet::from_iter(lacked);
            ids.retain(|id| lacked.contains(id));
        }
        ids
    }

    /// False if its file is not here to send. It stops part of the way unless it `goes_on`.
    pub(super) async fn deliver(self, peer: &Peer, id: Id, goes_on: impl Fn() -> bool) -> Result<bool> {
        let Some((label, pieces)) = self.read(move |it| it.open_to_send(id)).await? else {
            return self
                .write(move |it| it.edit(|register| register.note_if_missing(id)))
                .await
                .map(|()| false);
        };
        let (bytes, has_stopped) = (label.reference().bytes, AtomicBool::new(false));
        match (Call::Offer { label: label.into() }).to(peer).await? {
            Verdict::Has => {}
            Verdict::Purged(purge) => {
                return self.write(|it| it.hear_purges(vec![*purge])).await.map(|()| false);
            }
            Verdict::Wants(runs) => {
                let (all, pieces) = (pieces.all(), Arc::new(Mutex::new(pieces)));
                let wanted = runs.into_iter().flat_map(move |run| run.start..run.end.min(all.end));
                let wanted = wanted.take_while(|_| {
                    has_stopped.store(!goes_on(), Relaxed);
                    !has_stopped.load(Relaxed)
                });
                let ready = |piece| {
                    let pieces = pieces.clone();
                    async move {
                        let read = self.read(move |it| {
                            pieces.lock().read(piece).map_err(|error| it.noting_damage(id, error))
                        });
                        let call = Call::Put { id, piece, bytes: read.await? };
                        Ok(async move { call.to::<()>(peer).await })
                    }
                };
                let sending =
                    peer.attachments
                        .up
                        .convey((&peer.caller, true), (bytes, wanted), ready, |_, ()| async { Ok(()) });
                Box::pin(sending).await?;
            }
        }
        if has_stopped.load(Relaxed) {
            return Ok(true);
        }
        if !peer.is_depot() {
            peer.attachments.carried.lock().insert(id);
        }
        self.hear_standing(peer, vec![id]).await.map(|_| true)
    }

    pub(super) async fn ask_standing(
        self,
        peer: &Peer,
        ids: Vec<Id>,
        hops: u8,
        asker_has_them: bool,
    ) -> Result<Option<Vec<(Id, Standing)>>> {
        let question = Question { ids, nonce: (self.0.replica.environment().random)() };
        let word: Option<Word> =
            Call::Standing { question: question.clone(), hops, asker_has_them }.to(peer).await?;
        word.map(|word| word.check(&question, &self.0.view().roster)).transpose()
    }

    /// Asks which depots have these, and records it. Gives those that should be sent, or `None` if no depot answered.
    pub(super) async fn hear_standing(self, peer: &Peer, mut ids: Vec<Id>) -> Result<Option<Vec<Id>>> {
        let partner = self.are_depots(peer).then(|| peer.certificate.key());
        if partner.is_some() {
            ids = self.write(move |it| it.whole_among(ids)).await?;
        }
        if ids.is_empty() {
            return Ok(Some(ids));
        }
        let hops = if partner.is_some() { 0 } else { MOST_HOPS };
        let Some(standings) = self.ask_standing(peer, ids, hops, partner.is_some()).await? else {
            return Ok(None);
        };
        let may_be_elsewhere = standings.iter().any(|it| matches!(it.1, Standing::NotInReach));
        let (held, purges): (Vec<_>, Vec<_>) =
            standings.into_iter().partition_map(|(id, standing)| match standing {
                Standing::At(depots) => itertools::Either::Left((id, depots)),
                Standing::NotInReach => itertools::Either::Left((id, BTreeSet::new())),
                Standing::Purged(purge) => itertools::Either::Right(*purge),
            });
        for (id, _) in held.iter().filter(|(_, depots)| !depots.is_empty()) {
            peer.attachments.carried.lock().remove(id);
        }
        let lacked = held.iter().filter(|(_, depots)| depots.is_empty()).map(|it| it.0).collect();
        self.write(move |it| {
            it.hear_purges(purges)?;
            // On a full disk this is what lets a van drop them.
            it.0.despite_full_disk(|| it.note_keepers(&held, partner, may_be_elsewhere))?;
            it.trim_delivered()
        })
        .await?;
        Ok(Some(lacked))
    }

    pub(super) async fn keep_checking(self, peer: &Arc<Peer>) -> Result<()> {
        if !self.are_depots(peer) {
            return std::future::pending().await;
        }
        // A depot that has been restored makes a new link, and one whose volume has failed may not.
        if self.0.view().attachments.owed > 0 {
            self.check(peer).await?;
        }
        sleep(CHECK_EVERY).await;
        Ok(())
    }

    /// Asks whether the depots still have what is not owed to them. What they have lost is owed, however it came here.
    /// False if some question had no answer.
    pub(super) async fn check(self, peer: &Peer) -> Result<bool> {
        self.check_after(peer, None, drop).await
    }

    /// `on_page` is told the last id of each page that has been answered for.
    async fn check_after(self, peer: &Peer, mut after: Option<Id>, on_page: impl Fn(Id)) -> Result<bool> {
        let (are_depots, key) = (self.are_depots(peer), peer.certificate.key());
        let partner = self.read(move |it| it.namesakes(key)).await?;
        let place = if are_depots { Place::Kept } else { Place::Cached };
        loop {
            let mut page = self.read(move |it| it.page(&[place], after, PAGE)).await?;
            let Some(&(last, _)) = page.last() else { return Ok(true) };
            after = Some(last);
            page.retain(|(_, it)| !are_depots || !it.depots.is_disjoint(&partner));
            if are_depots && self.are_still_shared(peer, &page).await? {
                continue;
            }
            let ids = Vec::from_iter(page.into_iter().map(|it| it.0));
            if !ids.is_empty() && self.hear_standing(peer, ids).await?.is_none() {
                return Ok(false);
            }
            on_page(last);
        }
    }
}
