//! When a wait on a peer has lasted too long. Every limit is in [`Awaited::limits`], and nothing here reads a clock.
//!
//! A waiter looks at its peer now and then, and tells its [`Patience`] what it saw.

use std::time::Duration;

use tokio::time::Instant;

/// Waiters look more often than this. A longer gap means that this process was paused, which is not the peer's fault.
const LONGEST_GAP: Duration = Duration::from_secs(5);
const LONGEST_BETWEEN_TRIALS: Duration = Duration::from_secs(300);
/// How much faster patience runs out with a peer that admits to lagging.
const BEHIND_WEIGHT: u32 = 4;

/// What is waited for. Each says what happens when patience runs out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Awaited {
    /// Any answer or greeting, from any peer. The link is closed, so a one-off command fails and a server dials on.
    Answer,
    /// Anything that a member's depot owes it. The member tries another depot beside its own.
    Service,
    /// The same, for longer. The van passes the depot over, and turns to its neighbours.
    Depot,
    /// The way to a peer's mainline. The van asks another peer, if one has a mainline for it.
    Route,
    /// A neighbour that is to take a commit home. Another is given it too.
    Carrier,
    /// A receipt that was asked for through a neighbour, or for one. It is asked for again, perhaps another way.
    Receipt,
    /// Anything from a van that another peer could supply, however well it goes. That peer is asked.
    Van,
    /// A commit that a second peer offers too. That one is asked as well.
    Commit,
    /// The leading depot, while this one could be merging. It is passed over.
    Leader,
    /// A step by any of the depots that rank before this one. This one merges for itself.
    Step,
    /// This replica's own disk. Peers and the health check are told that it hangs.
    Disk,
}

impl Awaited {
    /// The longest wait with no sign of work, and the longest while the peer is [busy](Sign::Busy).
    const fn limits(self) -> [Duration; 2] {
        let [idle, busy] = match self {
            Awaited::Answer => [60, 3600],
            // Longer than a depot holds back a small step.
            Awaited::Service => [12, 120],
            Awaited::Depot => [30, 300],
            // Less than `Service`, so that a depot on trial is asked at once.
            Awaited::Route => [10, 100],
            // The second is about a night, which is when mainline brings proof.
            Awaited::Carrier => [20, 300],
            // Less than `Answer`, so that a van is not blamed for the depot behind it.
            Awaited::Receipt => [45, 45],
            Awaited::Van => [20, 20],
            Awaited::Commit => [4, 4],
            Awaited::Leader => [6, 6],
            Awaited::Step => [20, 3600],
            Awaited::Disk => [8, 8],
        };
        [Duration::from_secs(idle), Duration::from_secs(busy)]
    }

    /// The deadline of a wait that gives no sign until it ends.
    pub const fn limit(self) -> Duration {
        self.limits()[0]
    }
}

/// What a waiter has seen since it last looked, from the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sign {
    /// Work has become durable at the far end, bytes have come that this end will use, or nothing is awaited.
    /// Only this renews the deadline.
    Progress,
    /// Bytes are crossing, but they may be ones that crossed before. Each such second makes up for one idle second.
    Traffic,
    /// The work is in hand, with nothing to show yet. The deadline still nears, but slowly.
    Busy,
    /// The peer says that it is cut off from the other depots. They may lack this replica's mainline, so a short split is sat out.
    Apart,
    Idle,
    /// The peer owes a short answer.
    Late,
    /// The peer says that others are ahead of it.
    Behind,
    /// The peer does not answer pings, or says that it is unfit to serve.
    Stopped,
}

#[derive(Clone, Debug)]
pub struct Patience {
    awaited: Awaited,
    limit: Duration,
    spent: Duration,
    looked: Instant,
}

impl Patience {
    pub fn new(awaited: Awaited, now: Instant) -> Patience {
        Patience { awaited, limit: awaited.limit(), spent: Duration::ZERO, looked: now }
    }

    /// Counts the time since the last look as `sign`.
    pub fn note(&mut self, now: Instant, sign: Sign) {
        let passed = (now - std::mem::replace(&mut self.looked, now)).min(LONGEST_GAP);
        let [idle, busy] = self.awaited.limits().map(|limit| limit.as_secs() as u32);
        let spent = match sign {
            Sign::Progress => Duration::ZERO,
            Sign::Traffic => self.spent.saturating_sub(passed),
            Sign::Busy => self.spent + passed * idle / busy,
            Sign::Apart => self.spent + passed / 5,
            Sign::Idle => self.spent + passed,
            Sign::Late => self.spent + passed * 2,
            Sign::Behind => self.spent + passed * BEHIND_WEIGHT,
            Sign::Stopped => self.spent + passed * idle,
        };
        self.spent = spent.min(self.limit);
    }

    /// How much longer the wait may last with no sign of work.
    pub fn left(&self) -> Duration {
        self.limit - self.spent
    }

    pub fn has_run_out(&self) -> bool {
        self.left().is_zero()
    }

    /// Whether the wait is long enough to tell people of.
    pub fn is_wearing_thin(&self) -> bool {
        self.spent >= self.limit / 3
    }

    /// Starts a wait that is twice as long, for when giving up has not helped.
    pub fn extend(&mut self) {
        (self.limit, self.spent) = (LONGEST_BETWEEN_TRIALS.min(self.limit * 2), Duration::ZERO);
    }

    pub fn is_extended(&self) -> bool {
        self.limit > self.awaited.limit()
    }
}

#[cfg(test)]
mod tests {
    use super::Sign::*;
    use super::*;

    /// After how many seconds patience runs out, when the signs repeat for ever, each for so many seconds.
    fn lasts(patience: &mut Patience, signs: &[(Sign, usize)]) -> Option<usize> {
        let each_second = signs.iter().flat_map(|&(sign, seconds)| std::iter::repeat_n(sign, seconds));
        let last = each_second.cycle().take(100_000).position(|sign| {
            patience.note(patience.looked + Duration::from_secs(1), sign);
            patience.has_run_out()
        });
        last.map(|last| last + 1)
    }

    fn new(awaited: Awaited) -> Patience {
        Patience::new(awaited, Instant::now())
    }

    #[test]
    fn only_progress_renews_a_deadline() {
        assert_eq!(lasts(&mut new(Awaited::Answer), &[(Idle, 1)]), Some(60));
        assert_eq!(lasts(&mut new(Awaited::Answer), &[(Idle, 59), (Progress, 1)]), None);
        assert_eq!(lasts(&mut new(Awaited::Answer), &[(Idle, 59), (Busy, 1)]), Some(61));
    }

    #[test]
    fn a_busy_peer_is_given_long_but_not_for_ever() {
        assert_eq!(lasts(&mut new(Awaited::Service), &[(Busy, 1)]), Some(120));
        assert_eq!(lasts(&mut new(Awaited::Answer), &[(Busy, 1)]).map(|seconds| seconds / 60), Some(60));
    }

    #[test]
    fn retries_do_not_keep_a_wait_alive_as_a_steady_transfer_does() {
        assert_eq!(lasts(&mut new(Awaited::Carrier), &[(Traffic, 5), (Idle, 15)]), Some(35));
        assert_eq!(lasts(&mut new(Awaited::Carrier), &[(Traffic, 15), (Idle, 15)]), None);
    }

    #[test]
    fn a_peer_that_lags_or_has_stopped_is_left_sooner() {
        assert_eq!(lasts(&mut new(Awaited::Service), &[(Behind, 1)]), Some(3));
        assert_eq!(lasts(&mut new(Awaited::Service), &[(Stopped, 1)]), Some(1));
    }

    #[test]
    fn trials_that_do_not_help_grow_rare() {
        let mut patience = new(Awaited::Service);
        let waits = [(); 7].map(|()| {
            let seconds = lasts(&mut patience, &[(Idle, 1)]).unwrap();
            patience.extend();
            seconds
        });
        assert_eq!(waits, [12, 24, 48, 96, 192, 300, 300]);
    }

    #[test]
    fn a_process_that_was_paused_does_not_blame_its_peer() {
        let mut patience = new(Awaited::Answer);
        patience.note(patience.looked + Duration::from_secs(3600), Idle);
        assert_eq!(patience.left(), Awaited::Answer.limit() - LONGEST_GAP);
    }
}
