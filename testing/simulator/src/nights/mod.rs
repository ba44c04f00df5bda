//! Runs that ask what a night costs. A fleet with real amounts of data goes through random bad nights,
//! and after each one every van's bytes are compared with one direct delta of what it had to send and learn.

pub mod busy;
mod direct;
mod fleet;
pub mod peak;
mod schedule;
mod work;

use std::fmt;
use std::time::Duration;

use larch_workload::Random;
use larchdb::Result;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use self::direct::Yardstick;
use self::fleet::{Fleet, Shared};
use self::schedule::{Layout, Night};
use crate::{Check, Violation, jobs, trace};

const NIGHTS: u64 = 4;
const LONGEST_NIGHT: Duration = Duration::from_secs(3600);
/// Long enough for depots to meet before the vans call, and for stray downloads to show after all agree.
const PAUSE: Duration = Duration::from_secs(10);

/// What one night cost one van.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// All that it received, and all that it sent to depots. What it sent to vans counts there.
    pub bytes: u64,
    /// The allowance for opening its links and keeping them alive.
    pub handshakes: u64,
    /// One delta of its own work, one of the others', and two of each neighbour's that it had to carry.
    pub direct: u64,
    /// Of `bytes` and of `direct`, the parts that went towards depots.
    pub upload: (u64, u64),
    /// The van, the night and what happened in it.
    pub story: String,
}

impl Cost {
    /// Its bytes beyond the handshakes, over the direct ones.
    pub fn ratio(&self) -> f64 {
        self.bytes.saturating_sub(self.handshakes) as f64 / self.direct.max(1) as f64
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Cost { bytes, handshakes, direct, upload: (sent, to_send), story } = self;
        write!(
            out,
            "{:.2} times direct ({bytes} bytes, {handshakes} for handshakes, {direct} direct; up {sent} for {to_send}): {story}",
            self.ratio()
        )
    }
}

pub async fn play(seed: u64) {
    if let Err(error) = play_nights(Random::new(seed)).await {
        trace::violate(Violation { check: Check::HeadsAreWhole, detail: error.to_string() });
    }
}

async fn play_nights(mut random: Random) -> Result<()> {
    jobs::set_pace(random.clone().fork(0), 1);
    let layout = Layout::new(&mut random);
    trace::note("phase: the fleet forms", &layout);
    let shared = Fleet::form(layout.clone(), random.clone().fork(1)).await?;
    let (mut yardstick, mut earlier) = (Yardstick::default(), Vec::<Night>::new());
    for number in (0..NIGHTS).take_while(|_| !trace::has_failed()) {
        let night = Night::new(&mut random, &layout, &earlier, number + 1 == NIGHTS);
        trace::note("phase: a day begins", &night);
        play_night(&shared, &mut yardstick, &night, &earlier).await?;
        earlier.push(night);
    }
    Ok(())
}

async fn play_night(
    shared: &Shared,
    yardstick: &mut Yardstick,
    night: &Night,
    earlier: &[Night],
) -> Result<()> {
    let layout = shared.borrow().layout.clone();
    let vans = Vec::from_iter(layout.vans().filter(|van| !night.away.contains(van)));
    shared.borrow_mut().begin_day();
    layout.depots().try_for_each(|depot| shared.borrow_mut().start(depot))?;
    shared.borrow_mut().work(night, earlier.len() as u64)?;
    let evenings: Result<Vec<_>> =
        vans.iter().map(|&van| yardstick.evening(&shared.borrow().replica(van))).collect();
    let evenings = evenings?;
    sleep(PAUSE).await;

    trace::note("phase: the night begins", "");
    let troubles = night.troubles.iter().map(|&trouble| spawn_local(trouble.strike(shared.clone())));
    let (troubles, started) = (Vec::from_iter(troubles), Instant::now());
    vans.iter().try_for_each(|&van| shared.borrow_mut().start(van))?;
    while !troubles.iter().all(|trouble| trouble.is_finished()) || !shared.borrow().agrees(&vans)? {
        if started.elapsed() > LONGEST_NIGHT || trace::has_failed() {
            trace::violate(Violation { check: Check::Converges, detail: format!("{layout}; {night}") });
            return Ok(());
        }
        sleep(Duration::from_millis(500)).await;
    }
    for trouble in troubles {
        trouble.await.expect("the trace's hook has recorded any panic")?;
    }
    sleep(PAUSE).await;

    let fleet = &mut *shared.borrow_mut();
    for (&van, evening) in vans.iter().zip(&evenings) {
        let is_carried = |other| layout.neighbours(van).contains(&other) && night.cuts_off(&layout, other);
        let carried = vans.iter().zip(&evenings).filter(|&(&other, _)| is_carried(other));
        let carried: u64 = carried.map(|(_, evening)| evening.to_send).sum();
        let direct = evening.to_send + yardstick.learned(evening, &fleet.replica(van))? + 2 * carried;
        let missed = earlier.iter().rev().take_while(|night| night.away.contains(&van)).count();
        let story = format!(
            "{} in night {}, after {missed} away; {layout}; {night}",
            layout.name(van),
            earlier.len() + 1
        );
        let (bytes, sent, handshakes) = fleet.traffic_of(van);
        trace::weigh(Cost { bytes, handshakes, direct, upload: (sent, evening.to_send + carried), story });
    }
    fleet.end_night()
}
