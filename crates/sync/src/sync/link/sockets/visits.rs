//! Finding, among the addresses of one name, a peer and a path with which an errand succeeds.

use std::io::ErrorKind::ConnectionRefused;
use std::time::Duration;

use larch_net::{Caller, Dialler, Link};
use larch_trust::{PublicKey, SecretKey};
use tokio::time::{Instant, sleep};

use super::SHORT_PAUSE;
use crate::{Error, ErrorKind, Result};

const SERVER_STARTS_WITHIN: Duration = Duration::from_secs(2);

pub(super) struct Visits {
    dialler: Dialler,
    turn: usize,
    met: Vec<PublicKey>,
    /// The key and the link of the visit under way.
    current: Option<(SecretKey, Caller)>,
    /// A link that is ready for the next visit, and the key that it was opened with.
    next: Option<(PublicKey, Link)>,
}

impl Visits {
    /// Runs `errand`, which takes its link from the argument. If the peer or the path fails it, and there is another to
    /// try, it is run again.
    pub async fn make<T>(name: &str, mut errand: impl AsyncFnMut(&mut Visits) -> Result<T>) -> Result<T> {
        let mut visits =
            Visits { dialler: Dialler::new(name), turn: 0, met: Vec::new(), current: None, next: None };
        loop {
            let error = match errand(&mut visits).await {
                Ok(done) => return Ok(done),
                Err(error) => error,
            };
            let Some((key, caller)) = visits.current.take() else { return Err(error) };
            caller.close();
            let has_met_itself = visits.met.last() == Some(&key.public());
            if error.kind() == ErrorKind::Peer || matches!(error, Error::Refused(_)) || has_met_itself {
                visits.next = visits.another_link(&key).await.map(|link| (key.public(), link));
            }
            if visits.next.is_none() {
                return Err(error);
            }
            tracing::info!(%error, "trying {name} another way");
        }
    }

    pub async fn link(&mut self, key: &SecretKey) -> Result<Link> {
        let link = match self.next.take() {
            Some((opened_with, link)) if opened_with == key.public() => link,
            _ => self.dialler.dial(self.turn, key).await?,
        };
        self.met.push(link.peer);
        self.current = Some((key.clone(), link.caller.clone()));
        Ok(link)
    }

    /// A server that has only just been started may not be listening yet.
    pub async fn link_patiently(&mut self, key: &SecretKey) -> Result<Link> {
        let started = Instant::now();
        loop {
            match self.link(key).await {
                Err(Error::Net(larch_net::Error::Unreachable { cause, .. }))
                    if cause.kind() == ConnectionRefused && started.elapsed() < SERVER_STARTS_WITHIN =>
                {
                    sleep(SHORT_PAUSE).await
                }
                dialled => return dialled,
            }
        }
    }

    pub fn last_met(&self) -> Option<PublicKey> {
        self.met.last().copied()
    }

    /// For an errand that has gone too far to start again.
    pub fn make_this_the_last(&mut self) {
        self.current = None;
    }

    async fn another_link(&mut self, key: &SecretKey) -> Option<Link> {
        let mut found = self.dialler.redial_stalled(self.turn, key).await;
        while found.is_none() && self.turn + 1 < self.dialler.turns() {
            self.turn += 1;
            found =
                self.dialler.dial(self.turn, key).await.ok().filter(|link| !self.met.contains(&link.peer));
        }
        found
    }
}
