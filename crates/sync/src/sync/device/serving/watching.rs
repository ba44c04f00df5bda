//! What a linked device is told besides its slices. A link with nothing pending sleeps until there is something.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::pending;
use larch_core::replica::LinkSettings;
use larch_core::replica::coverage::Fate;
use larch_core::replica::review::{HeardHolds, Hold};
use larch_history::{CommitId, MainlineId};
use tokio::time::{Instant, sleep};

use super::{Host, Server};
use crate::Result;
use crate::sync::link::addresses::Addresses;
use crate::sync::link::message::{News, Notice, tell};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Nothing tells a depot that a transaction has ended, so a device that waits for one asks again this often.
const RETRY_SAVES_AFTER: Duration = Duration::from_secs(3);

/// All that [`Host::keep_watching`] reads of its node besides the roster, for a device with nothing pending.
#[derive(PartialEq)]
struct Circumstances {
    links: LinkSettings,
    holds: Arc<BTreeMap<CommitId, Hold>>,
    heard_holds: HeardHolds,
    addresses: Addresses,
    sought: BTreeSet<CommitId>,
    /// Only while some commit is sought.
    mainline: Option<MainlineId>,
}

impl Server {
    /// Wakes every device's link when its circumstances change.
    pub(super) async fn keep_links_informed(&self) -> Infallible {
        let (mut last, mut roster) = (None, self.view().roster.clone());
        loop {
            while self.state.linked.lock().is_empty() {
                last = None;
                self.state.has_link.notified().await;
            }
            let (view, sought) = (self.view(), self.search.lock().sought.clone());
            let now = Some(Circumstances {
                links: view.links.clone(),
                holds: view.holds.clone(),
                heard_holds: view.heard_holds.clone(),
                addresses: self.depot_addresses.lock().clone(),
                mainline: (!sought.is_empty()).then_some(view.mainline),
                sought,
            });
            let earlier = std::mem::replace(&mut roster, view.roster.clone());
            if std::mem::replace(&mut last, now) != last || !roster.has_only_newcomers_since(&earlier) {
                self.state.linked.lock().iter().for_each(|device| device.changed.notify_waiters());
            }
            drop(view);
            sleep(LOOK_EVERY).await;
        }
    }
}

impl Host {
    pub(super) async fn keep_watching(&self) -> Result<Infallible> {
        let (device, mut links, mut told_of_search_at) = (self.device(), None, None);
        let mut sought = BTreeSet::new();
        loop {
            let (changed, view) = (device.changed.notified(), self.view());
            view.roster.standing(&device.certificate)?;
            if links.replace(view.links.clone()).as_ref() != Some(&view.links) {
                self.apply_link_settings(device);
            }
            let seeks_more = self.look_at_search(&mut sought).await?;
            self.announce(device, &view);
            self.look_at_awaited_ledgers().await?;
            let is_due = |since: &mut Instant| since.elapsed() >= RETRY_SAVES_AFTER;
            let may_have_saves = self.state.left_saves_out.lock().take_if(is_due).is_some();
            // Until then no step brings a mainline that the device can take, and each round offers all its commits.
            let awaits_depots = matches!(self.state.awaited.lock()[1], Some((_, Fate::Sought { .. })));
            let may_follow =
                |at: &mut MainlineId| *at != view.mainline && !awaits_depots && !self.is_put_off();
            let may_follow = self.state.left_behind_at.lock().take_if(may_follow).is_some();
            // Each new mainline may bring the ledger that a sought commit names.
            let is_sought = !self.search.lock().sought.is_disjoint(&self.state.unmerged.lock())
                && told_of_search_at.replace(view.mainline) != Some(view.mainline);
            if seeks_more || may_have_saves || may_follow || is_sought {
                self.tell_of_news();
            }
            drop(view);
            let is_pending = self.has_anything_pending();
            tokio::select! { biased;
                () = changed => {}
                () = async { if is_pending { sleep(LOOK_EVERY).await } else { pending().await } } => {}
            }
        }
    }

    /// Whether the device waits for something that no feed shows.
    pub(super) fn has_anything_pending(&self) -> bool {
        self.state.left_saves_out.lock().is_some()
            || self.state.left_behind_at.lock().is_some()
            || self.state.awaited.lock().iter().any(|it| matches!(it, Some((_, Fate::Sought { .. }))))
            || !self.search.lock().sought.is_disjoint(&self.state.unmerged.lock())
    }

    /// On a van: notes which of the commits that the depots seek may be the device's. True if any is new.
    async fn look_at_search(&self, last: &mut BTreeSet<CommitId>) -> Result<bool> {
        if self.replica.duties().merges || self.search.lock().sought == *last {
            return Ok(false);
        }
        let sought = self.search.lock().sought.clone();
        last.clone_from(&sought);
        self.work(move |host| {
            let own = host.cutter().may_be_the_devices(&host.replica.session()?, sought)?;
            let before = std::mem::replace(&mut host.device().state().sought_from_it, own.clone());
            Ok(!own.is_subset(&before))
        })
        .await
    }

    /// Tells the device when a ledger that it waits for has been found, or given up.
    async fn look_at_awaited_ledgers(&self) -> Result<()> {
        let all = *self.state.awaited.lock();
        for (place, awaited) in all.into_iter().enumerate() {
            if let Some((root, fate @ Fate::Sought { .. })) = awaited
                && self.searching(move |search| search.fate(root)).await? != fate
            {
                self.state.awaited.lock()[place].take_if(|now| *now == (root, fate));
                self.tell_of_news();
            }
        }
        Ok(())
    }

    /// Has the device begin a round.
    pub(super) fn tell_of_news(&self) {
        let news = News { has_slice_news: true, ..News::default() };
        tell(&self.device().caller, &Notice::News(Box::new(news)));
    }
}
