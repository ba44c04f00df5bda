//! When a device syncs: once for `sync`, and under `serve` whenever either end has something new.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::select_all;
use tokio::time::sleep;

use super::round::Outcome;
use super::{DEVICE_BEATS_EVERY, Device, SERVER_BEATS_EVERY};
use crate::sync::link::peer::Peer;
use crate::sync::tend::{Pace, Sealing, Tending};
use crate::sync::van::Van;
use crate::sync::view::View;
use crate::{Error, Result};

const SYNCING: &str = "syncing its ranges";
const BECAME_FULL: &str = "this replica has become a full van, and will call again as one";
/// A server that fails every round is not dialled again at once.
const PAUSE_BEFORE_LEAVING: Duration = Duration::from_secs(3);

impl Device {
    /// Does a device's part, and then that of the full `van`, if it ever becomes one.
    pub(in crate::sync) async fn run(&self, van: &Van) -> Infallible {
        let tend_branch = || async {
            let sealing = |_: &View| if self.peers().is_empty() { Sealing::NotYet } else { Sealing::AtALull };
            let mut tending = Tending::new(Pace::DEVICE);
            loop {
                tending.round(self, sealing).await?;
            }
        };
        self.until_full(self.retrying("sharing saves", tend_branch)).await;
        select_all(van.tasks()).await.0
    }

    async fn until_full(&self, task: impl Future<Output = Infallible>) {
        tokio::select! {
            biased;
            () = self.until(None, |_| (!self.slicing.is_device()).then_some(())) => {}
            never = task => match never {},
        }
    }

    /// A one-off `sync`. Says how many of the crew's commits a depot was offered and could not merge.
    pub(in crate::sync) async fn sync_with(&self, server: &Peer) -> Result<usize> {
        let synced = self.sync_ranges(server).await;
        // Its own server may have finished widening it meanwhile, and this link is a device's.
        if synced.is_err() && matches!(self.work(|it| it.replica.scope().is_partial()).await, Ok(false)) {
            server.caller.close_because(BECAME_FULL);
            return Err(larch_net::Error::Closed(BECAME_FULL.into()).into());
        }
        synced
    }

    async fn sync_ranges(&self, server: &Peer) -> Result<usize> {
        self.begin_sync(server).await?;
        let Outcome { delivered, is_level, .. } = self.catch_up(server, true).await?;
        if self.view().branch.is_some() {
            self.update_branch(true).await?;
        } else if self.standing().await?.slice.is_none() {
            return Err(Error::Peer(format!(
                "{} has no mainline to give yet; run the clone again",
                server.name()
            )));
        }
        if server.is_depot() {
            let inbox = &self.view().inbox;
            return Ok(delivered
                .taken
                .union(&delivered.stranded)
                .filter(|id| inbox.contains_key(id))
                .count()
                .max(usize::from(!is_level)));
        }
        if delivered.stranded.is_empty() {
            return Ok(0);
        }
        Err(Error::Peer(format!(
            "{0} cannot carry this device's work, which was made on a mainline that {0} does not have; sync with a depot",
            server.name()
        )))
    }

    /// Keeps in sync with `server` for as long as their link lasts. If the server fails a round,
    /// the link is closed, and the device turns to the next that it knows.
    pub(in crate::sync) async fn attend(&self, server: &Peer) -> Infallible {
        if self.is_brief || server.is_brief {
            return std::future::pending().await;
        }
        server.caller.expect_beats_every(SERVER_BEATS_EVERY);
        self.until(Some(server), |_| (server.state().news_heard > 0).then_some(())).await;
        server.caller.beat_every(DEVICE_BEATS_EVERY);
        let attending = || async {
            let error = tokio::select! { biased;
                Err(error) = self.keep_up_with(server) => error,
                Err(error) = self.confirm_through(server) => error,
            };
            if error.is_full_disk() && server.is_depot() && self.free_commits(server).await {
                return Ok(());
            }
            if error.is_own_fault() {
                return Err(error);
            }
            self.report_failure(SYNCING, &error);
            sleep(PAUSE_BEFORE_LEAVING).await;
            server.caller.close_because(&error.to_string());
            std::future::pending().await
        };
        self.until_full(self.retrying(SYNCING, attending)).await;
        server.caller.close_because(BECAME_FULL);
        std::future::pending().await
    }
}
