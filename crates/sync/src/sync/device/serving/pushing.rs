//! Sending devices what mainline has done to their ranges, unasked. One task does it for all, once for each step.
//!
//! Only a depot pushes, and only small changes. Otherwise the device is told that there is news, and asks.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, pending};
use itertools::Itertools;
use larch_core::replica::{commit_if_any, current, retained};
use larch_delta::Effort;
use larch_history::Mainline;
use larch_store::{Batch, Session};
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, sleep};

use super::cutting::effort_after;
use super::feeds::{Due, Position};
use super::touching::Step;
use super::{Host, Hosted, SERVING, Server};
use crate::Result;
use crate::exchange::slices::{Answer, Ask, Held, Push};
use crate::sync::link::message::{Notice, tell};

/// The pins of so many devices share a commit. More would leave the store's log for files of their own.
const PINNED_TOGETHER: usize = 32;
const RETRY_AFTER: Duration = Duration::from_millis(500);

/// A device with news, and its turn at being given a slice.
type Turn = (Due<Arc<Hosted>>, OwnedMutexGuard<()>);

impl Server {
    pub(super) async fn keep_pushing(&self) -> Infallible {
        let feeds = &self.state.feeds;
        loop {
            let readied = self.state.readied.notified();
            let seen = self.view().mainline;
            let must_retry = match self.push_once().await {
                Ok(has_put_off) => has_put_off,
                Err(error) => {
                    self.report_failure(SERVING, &error);
                    true
                }
            };
            let has_moved = |now| now != seen && feeds.lock().position().is_some_and(|(at, _)| at != now);
            tokio::select! { biased;
                () = self.until(None, |view| has_moved(view.mainline).then_some(())) => {}
                () = readied => {}
                () = async { if must_retry { sleep(RETRY_AFTER).await } else { pending().await } } => {}
            }
        }
    }

    /// Says whether some device has been put off.
    async fn push_once(&self) -> Result<bool> {
        let Some(from) = self.state.feeds.lock().position() else { return Ok(false) };
        let now = Instant::now();
        let (_keeps_mainline, mainline) = self.work(move |server| server.follow_mainline(from, now)).await?;
        let (due, has_put_off) = self.state.feeds.lock().take_due(|hosted| {
            let is_put_off = self.with(hosted.clone()).is_put_off();
            hosted.cutting.clone().try_lock_owned().ok().filter(|_| !is_put_off)
        });
        let pushes = self.replica.duties().merges;
        let (small, others): (Vec<_>, Vec<_>) =
            due.into_iter().partition(|(due, _)| pushes && due.small_change.is_some());
        others.into_iter().for_each(|(due, _)| self.with(due.link).tell_of_news());
        let groups = small.into_iter().chunks(PINNED_TOGETHER).into_iter().map(Vec::from_iter).collect_vec();
        let queued = Instant::now();
        let pushing = groups.into_iter().map(async |group| {
            let _cutter = self.state.pushers.acquire().await;
            let effort = effort_after(queued);
            self.work(move |server| server.push_to(group, mainline, effort)).await
        });
        join_all(pushing).await;
        Ok(has_put_off)
    }

    /// Touches the feeds for all that mainline has done since `from`.
    fn follow_mainline(&self, from: Position, now: Instant) -> Result<(Session, Mainline)> {
        let (feeds, session) = (&self.state.feeds, self.replica.session()?);
        let new = current(&session)?.mainline;
        if new.id() != from.0 {
            let touch = |old| Step { feeds, session: &session, old, new }.touch_feeds();
            match retained(&session, from.0).and_then(|old| old.map(touch).transpose()) {
                Ok(Some(edits)) => self.state.outlook.lock().note_merged(now, edits),
                // Each device's own round then meets the error, if it concerns that device.
                Ok(None) | Err(_) => feeds.lock().touch_all(),
            }
            feeds.lock().advance(from, (new.id(), new.ledger.len()));
        }
        Ok((session, new))
    }

    fn push_to(&self, group: Vec<Turn>, mainline: Mainline, effort: Effort) {
        let (session, mut pins, mut made) = (self.replica.session(), Batch::default(), Vec::new());
        for (Due { link, small_change }, turn) in group {
            let host = self.with(link);
            let push = session.as_ref().ok().zip(small_change).and_then(|(session, (held, changed))| {
                let making = host.make_push(session, &mut pins, mainline, (held, &changed), effort);
                making.inspect_err(|error| self.replica.carry_on_after("pushing a slice", error)).ok()?
            });
            made.push((host, push, turn));
        }
        // A delta needs no pin, so a full disk does not stop it.
        if let Err(error) = session.and_then(|session| commit_if_any(&session, pins)) {
            self.replica.carry_on_after("pinning slices", &error);
        }
        for (host, push, turn) in made {
            drop(turn);
            match push {
                Some(push) => tell(&host.device().caller, &Notice::Push(Box::new(push))),
                None => host.tell_of_news(),
            }
        }
    }
}

impl Host {
    /// `None` if the device must ask.
    fn make_push(
        &self,
        session: &Session,
        pins: &mut Batch,
        mainline: Mainline,
        (held, changed): (Held, &[Bytes]),
        effort: Effort,
    ) -> Result<Option<Push>> {
        self.view().roster.standing(&self.device().certificate)?;
        let (after, theirs) = (held.name(), self.cutter().ledger_here(session, held.slice.of.ledger)?);
        let ask = Ask { held: Some(held), commits: self.state.unmerged.lock().clone(), ..Ask::default() };
        Ok(match self.answer_from(session, pins, mainline, (&ask, theirs), Some(changed), effort)? {
            Answer::Newer { offer, .. } if offer.delta.is_some() => Some(Push { after, offer: *offer }),
            _ => None,
        })
    }
}
