//! The deadline on all that is asked over a link, whoever asks it.
//!
//! A link lives for as long as its peer sends heartbeats, and a peer whose disk hangs still sends those.

use std::time::Duration;

use larch_net::{BACKGROUND, CHANNELS, Caller};
use tokio::time::{Instant, sleep};

use crate::sync::link::message::CONTROL;
use crate::sync::link::peer::Peer;
use crate::sync::waiting::fitness::Fitness;
use crate::sync::waiting::patience::{Awaited, Patience, Sign};
use crate::{Error, Result};

pub const LOOK_EVERY: Duration = Duration::from_secs(2);
/// More bytes than heartbeats, news and short answers come to between two looks.
const SMALL_TALK: u64 = 1024;
/// More than heartbeats and pings alone.
const HEARTBEATS: u64 = 256;

/// A link's calls at one moment.
#[derive(Clone, Copy)]
pub struct Calls {
    longest_wait: Duration,
    /// The bytes of answers that have come: pieces, commits and trees, and then all others.
    cargo: u64,
    control: u64,
    sent: u64,
}

impl Calls {
    pub fn on(caller: &Caller) -> Calls {
        Calls {
            longest_wait: caller.longest_wait(),
            cargo: cargo_from(caller),
            control: caller.answered_bytes(CONTROL),
            sent: caller.traffic().sent,
        }
    }

    /// How they have fared since the last look.
    pub fn look(&mut self, caller: &Caller) -> Sign {
        let before = std::mem::replace(self, Calls::on(caller));
        // Short answers to other calls must not excuse the oldest.
        let is_answered = self.longest_wait <= before.longest_wait;
        if is_answered || self.cargo > before.cargo || self.control > before.control + SMALL_TALK {
            Sign::Progress
        } else if self.sent > before.sent + SMALL_TALK {
            Sign::Traffic
        } else {
            Sign::Idle
        }
    }
}

/// The bytes of pieces, commits and trees that this end has asked for and got.
pub fn cargo_from(caller: &Caller) -> u64 {
    edits_from(caller) + caller.answered_bytes(BACKGROUND)
}

/// The same without attachments. It is no difference of two readings, since answers arrive between them.
pub fn edits_from(caller: &Caller) -> u64 {
    (0..CHANNELS)
        .filter(|channel| ![CONTROL, BACKGROUND].contains(channel))
        .map(|channel| caller.answered_bytes(channel))
        .sum()
}

/// Ends when patience runs out.
async fn outwait(awaited: Awaited, mut look: impl FnMut() -> Sign) {
    let mut patience = Patience::new(awaited, Instant::now());
    while !patience.has_run_out() {
        sleep(LOOK_EVERY).await;
        patience.note(Instant::now(), look());
    }
}

impl Peer {
    /// Ends once the peer has left a call unanswered for too long, or has not said how it stands.
    pub async fn until_overdue(&self) -> Error {
        let (mut calls, mut arrivals) = (Calls::on(&self.caller), arrivals(&self.caller));
        let look = || {
            let has_spoken = self.state().news_heard > 0;
            if has_spoken { self.excusing(calls.look(&self.caller)) } else { arrivals() }
        };
        outwait(Awaited::Answer, look).await;
        match self.state().conduct.fitness {
            Fitness::Sound => overdue(self.name(), ""),
            fitness => overdue(self.name(), &format!(", and says that {fitness}")),
        }
    }

    /// A link may be idle only because one end is working on what the other waits for.
    pub fn excusing(&self, sign: Sign) -> Sign {
        if sign == Sign::Idle && self.state().conduct.is_busy(Instant::now()) { Sign::Busy } else { sign }
    }
}

/// Gives the deadline to calls on a link that has no conversation to mind them.
pub async fn unless_unanswered<T>(caller: &Caller, asking: impl Future<Output = Result<T>>) -> Result<T> {
    let mut calls = Calls::on(caller);
    tokio::select! { biased;
        answer = asking => answer,
        () = outwait(Awaited::Answer, || calls.look(caller)) => Err(overdue("the peer", "")),
    }
}

/// The same for a message that the peer must send unasked.
pub async fn unless_unsent<T>(caller: &Caller, hearing: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! { biased;
        heard = hearing => heard,
        () = outwait(Awaited::Answer, arrivals(caller)) => Err(overdue("the peer", "")),
    }
}

fn arrivals(caller: &Caller) -> impl FnMut() -> Sign {
    let mut received = caller.traffic().received;
    move || {
        let before = std::mem::replace(&mut received, caller.traffic().received);
        if received > before + HEARTBEATS { Sign::Progress } else { Sign::Idle }
    }
}

fn overdue(peer: &str, why: &str) -> Error {
    let seconds = Awaited::Answer.limit().as_secs();
    Error::Peer(format!(
        "{peer} has not answered for {seconds} s{why}; check its health, or try another peer"
    ))
}
