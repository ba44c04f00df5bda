//! How large a depot makes the next step: as large as it can make before its vans run out of steps, and no larger
//! than they take in a minute and a half.
//!
//! Large steps take fewer bytes, and a van rewrites each inner node once for many edits. Every speed here is
//! measured: the depot times its own work, and sees when its vans reach each mainline.

use std::collections::VecDeque;
use std::time::Duration;

use larch_core::replica::LARGEST_STEP;
use larch_records::limits::limits;
use tokio::time::Instant;

/// A night starts with this many edits. A smaller step spends too many of its bytes on teaching the codec.
pub const SMALLEST_STEP: u64 = 3_000;
/// A van has nothing new to read until a step is whole.
const LONGEST_STEP: Duration = Duration::from_secs(90);
/// While the vans have plenty in hand, late commits share a step. They wait for this share of the time in hand,
/// and for less than other depots put up with.
const GATHERING_SHARE: u32 = 4;
const LONGEST_GATHERING: Duration = Duration::from_secs(4);
/// Speeds that were measured on small steps say little of far larger ones.
pub const MOST_GROWTH: u64 = 3;
/// Once the vans have been busy for so long, round trips no longer hide their speed, and steps may grow faster.
const SPEED_SHOWS_AFTER: Duration = Duration::from_secs(4);
const GROWTH_AT_A_KNOWN_SPEED: u64 = 32;
/// However slow the vans are, a step may have so many edits for each parent of leaves. Every step rewrites most parents.
const EDITS_PER_PARENT: u64 = 6;
/// While commits queue for a depot's cores, its vans are left with nothing to take for at most this long. It is less
/// than they wait before they try another depot.
const LONGEST_DROUGHT: Duration = Duration::from_secs(8);
/// The share of the time in hand that a step may use. What is left over goes to the next.
const CAUTION: f64 = 0.8;
/// A depot that cannot get ahead of its vans still grows its steps to this much work, as small ones slow it further.
const STEADY_WORK: Duration = Duration::from_secs(10);
/// After vans have had nothing to take for this long, a new night starts.
pub const IDLE: Duration = Duration::from_secs(10);
const MOST_AHEAD: usize = 256;
/// How often a depot looks at how far its vans have come, while they are busy.
pub const LOOK_AT_VANS_EVERY: Duration = Duration::from_millis(50);

/// A step that is merged, and that the vans have yet to reach.
struct Ahead {
    /// How many commits its mainline holds.
    commits: u64,
    edits: u64,
    /// Until it is published, its time and size are forecasts.
    is_published: bool,
    ready_at: Instant,
    bytes: f64,
}

pub struct Pacing {
    /// How many keys mainline has.
    pub keys: u64,
    last_step: u64,
    largest_tonight: u64,
    /// What an edit has lately cost.
    merging_seconds: f64,
    encoding_seconds: f64,
    bytes: f64,
    /// Bytes a second that the vans download and apply, once that has been seen tonight.
    van_rate: Option<f64>,
    ahead: VecDeque<Ahead>,
    /// When the vans reached the step before the first of `ahead`.
    reached_at: Instant,
    /// Since when the vans have had steps to take without a break, and the bytes of those that they have reached.
    spell: (Instant, f64),
    /// When the merge of the last step began.
    last_begun: Instant,
}

impl Pacing {
    pub fn new() -> Pacing {
        let now = Instant::now();
        let (merging_seconds, encoding_seconds, bytes) = Default::default();
        Pacing {
            keys: 0,
            last_step: 0,
            largest_tonight: 0,
            merging_seconds,
            encoding_seconds,
            bytes,
            van_rate: None,
            ahead: VecDeque::new(),
            reached_at: now,
            spell: (now, 0.0),
            last_begun: now,
        }
    }

    /// How many edits the next step should have, when `backlog` are waiting.
    pub fn next_step(&self, backlog: u64) -> u64 {
        // Half, so that a slow depot's last steps are small, and the vans finish soon after it does.
        (backlog / 2).min(self.steady_step()).max(self.affordable())
    }

    /// The same for vans that take streams. They wait only for a step's first blocks, so once those can be afforded the
    /// step takes all that is waiting. So it does on a slow depot, whose steps would stop growing before that.
    pub fn next_stream(&self, backlog: u64) -> u64 {
        let (plain, fewest) = (self.next_step(backlog), limits().fewest_streamed_edits);
        let most = backlog.min(self.taken_in_time(self.van_rate));
        let is_slow =
            seconds((self.merging_seconds + self.encoding_seconds) * plain as f64) >= STEADY_WORK / 2;
        if most >= fewest && (plain >= fewest / 2 || is_slow && plain > SMALLEST_STEP) { most } else { plain }
    }

    /// What a step should have while commits queue for the depot's cores. Small steps would take the cores from them,
    /// and so keep the steps after it small too.
    pub fn step_while_swamped(&self) -> u64 {
        self.grown(MOST_GROWTH).min(self.taken_in_time(self.van_rate)).min(LARGEST_STEP)
    }

    /// Until when `backlog` waits meanwhile. It goes on growing for as long as the vans have steps in hand, and a stream
    /// need not begin until its first blocks are due.
    pub fn due_while_swamped(&self, backlog: u64, can_stream: bool) -> Instant {
        let (now, dry_at) = (Instant::now(), self.done_at(self.fastest_rate()));
        let ahead_by = |seconds_of_work: f64| now + (dry_at - now).saturating_sub(seconds(seconds_of_work));
        let (each, fewest) = (self.merging_seconds + self.encoding_seconds, limits().fewest_streamed_edits);
        if backlog < self.step_while_swamped() {
            dry_at + LONGEST_DROUGHT
        } else if can_stream && (fewest..LARGEST_STEP).contains(&backlog) {
            ahead_by(each * fewest as f64)
        } else if backlog >= self.largest_step(self.van_rate).min(LARGEST_STEP) {
            now
        } else {
            ahead_by(each * backlog as f64 / CAUTION)
        }
    }

    /// Whether `backlog` is enough for the next step and a larger one after it.
    pub fn can_grow_from(&self, backlog: u64) -> bool {
        backlog / 3 >= self.steady_step()
    }

    fn steady_step(&self) -> u64 {
        let work = STEADY_WORK.as_secs_f64() / (self.merging_seconds + self.encoding_seconds);
        self.last_step
            .saturating_add(self.last_step / 2)
            .min(work as u64)
            .min(self.largest_step(self.van_rate))
    }

    fn taken_in_time(&self, rate: Option<f64>) -> u64 {
        let dense = self.keys / limits().keys_per_parent * EDITS_PER_PARENT;
        rate.map_or(u64::MAX, |rate| (LONGEST_STEP.as_secs_f64() * rate / self.bytes) as u64).max(dense)
    }

    fn grown(&self, times: u64) -> u64 {
        if self.is_idle(Instant::now()) { 0 } else { self.largest_tonight.saturating_mul(times) }
    }

    fn largest_step(&self, rate: Option<f64>) -> u64 {
        let is_known = self.spell.0.elapsed() >= SPEED_SHOWS_AFTER;
        self.grown(if is_known { GROWTH_AT_A_KNOWN_SPEED } else { MOST_GROWTH }).min(self.taken_in_time(rate))
    }

    /// The most edits that can be merged and encoded before the vans run out, or else the smallest step.
    pub fn affordable(&self) -> u64 {
        let dry_at = self.done_at(self.fastest_rate());
        let fitting = |from: Instant, cost: f64| ((dry_at - from).as_secs_f64() * CAUTION / cost) as u64;
        let whole = fitting(Instant::now(), self.merging_seconds + self.encoding_seconds);
        whole
            .min(fitting(self.encoded_at(), self.encoding_seconds))
            .min(self.largest_step(self.fastest_rate()))
            .max(SMALLEST_STEP)
    }

    /// Whether a leader may have a reason to leave `backlog` edits waiting for seconds.
    pub fn may_hold_back(&self, backlog: u64) -> bool {
        if backlog < SMALLEST_STEP {
            self.gathered_at() > Instant::now()
        } else {
            backlog < self.affordable()
        }
    }

    /// Until when a step that could be larger waits for more commits.
    pub fn gathered_at(&self) -> Instant {
        let in_hand = self.done_at(self.fastest_rate()) - self.last_begun;
        self.last_begun + LONGEST_GATHERING.min(in_hand / GATHERING_SHARE)
    }

    /// Until the vans' speed is known, they are taken to be just about to reach their next step, which is the
    /// fastest that they can be. So the longer that takes, the more time the depot knows that it has.
    fn fastest_rate(&self) -> Option<f64> {
        let (since, reached) = self.spell;
        let next = self.ahead.front().filter(|step| step.is_published && step.bytes > 0.0);
        self.van_rate.or(next.map(|step| (reached + step.bytes) / since.elapsed().as_secs_f64()))
    }

    /// When vans of that speed should have every step that is merged. With none, steps count as instant.
    fn done_at(&self, rate: Option<f64>) -> Instant {
        self.ahead.iter().fold(self.reached_at, |free_at, step| {
            free_at.max(step.ready_at) + seconds(rate.map_or(0.0, |rate| step.bytes / rate))
        })
    }

    /// When the steps merged so far should all be encoded.
    fn encoded_at(&self) -> Instant {
        self.ahead.iter().map(|step| step.ready_at).fold(Instant::now(), Instant::max)
    }

    fn forecast(&self, commits: u64, edits: u64) -> Ahead {
        let ready_at = self.encoded_at() + seconds(self.encoding_seconds * edits as f64);
        Ahead { commits, edits, is_published: false, ready_at, bytes: self.bytes * edits as f64 }
    }

    /// Whether the vans are taking steps, so that more may be wanted at any moment.
    pub fn are_vans_busy(&self) -> bool {
        !self.ahead.is_empty() && !self.is_idle(Instant::now())
    }

    fn is_idle(&self, at: Instant) -> bool {
        at - self.done_at(self.van_rate) > IDLE
    }

    /// A step of `edits` has made a mainline of `commits`.
    pub fn merged(&mut self, commits: u64, edits: u64, took: Duration) {
        self.last_begun = Instant::now() - took;
        if self.is_idle(self.last_begun) {
            // Tonight's vans may be others, on other links.
            (self.van_rate, self.largest_tonight) = (None, 0);
            self.ahead.clear();
        }
        (self.last_step, self.largest_tonight) = (edits, self.largest_tonight.max(edits));
        self.merging_seconds = took.as_secs_f64() / edits.max(1) as f64;
        // A bulk load is not encoded until a van asks, and its stated size could be anything.
        let edits = if edits > LARGEST_STEP { 0 } else { edits };
        self.ahead.drain(..self.ahead.len().saturating_sub(MOST_AHEAD));
        self.ahead.push_back(self.forecast(commits, edits));
    }

    /// A step up to the mainline of `commits` is being published. If it was merged in ticks, this is the first word of it.
    pub fn gathered(&mut self, commits: u64, edits: u64) {
        if self.ahead.back().is_none_or(|last| last.commits < commits) {
            self.merged(commits, edits, seconds(self.merging_seconds * edits as f64));
        }
    }

    pub fn ticked(&mut self, edits: u64, took: Duration) {
        self.merging_seconds = took.as_secs_f64() / edits.max(1) as f64;
    }

    /// The steps up to the mainline of `commits` are published, the last in so many `bytes`.
    pub fn published(&mut self, commits: u64, bytes: u64, took: Duration) {
        if self.ahead.front().is_none_or(|step| !step.is_published) {
            self.spell = (Instant::now(), 0.0);
        }
        for step in self.ahead.split_off(self.ahead.partition_point(|step| step.is_published)) {
            if step.commits > commits {
                self.ahead.push_back(self.forecast(step.commits, step.edits));
                continue;
            }
            let bytes = if step.commits == commits { bytes as f64 } else { 0.0 };
            // A tiny step is nearly all overhead, and says nothing of what an edit costs.
            if bytes > 0.0 && step.edits >= SMALLEST_STEP {
                self.encoding_seconds = took.as_secs_f64() / step.edits as f64;
                self.bytes = bytes / step.edits as f64;
            }
            self.ahead.push_back(Ahead { is_published: true, ready_at: Instant::now(), bytes, ..step });
        }
    }

    /// Most vans have a mainline of at least `commits`. `None` if there are no vans to wait for.
    pub fn vans_reached(&mut self, commits: Option<u64>) {
        // A step that the vans had to wait for shows their round trips more than their speed.
        let shows_speed = self.ahead.front().is_some_and(|step| step.ready_at <= self.reached_at);
        let (took, mut edits, mut bytes) = (self.reached_at.elapsed(), 0, 0.0);
        let is_reached = |step: &mut Ahead| step.is_published && commits.is_none_or(|it| step.commits <= it);
        while let Some(step) = self.ahead.pop_front_if(is_reached) {
            (edits, bytes) = (edits + step.edits, bytes + step.bytes);
            self.reached_at = Instant::now();
        }
        self.spell.1 += bytes;
        if shows_speed && commits.is_some() && edits >= SMALLEST_STEP && bytes > 0.0 {
            self.van_rate = Some(bytes / took.as_secs_f64());
        }
    }
}

/// A forecast from odd measurements could be any length, and must still fit a clock.
fn seconds(forecast: f64) -> Duration {
    Duration::from_secs_f64(forecast.min(24.0 * 3600.0))
}

#[cfg(test)]
mod tests;
