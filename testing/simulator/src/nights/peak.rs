//! Runs that ask what a failure at the peak costs in time. Vans and devices go through two sound nights, and then
//! through one with a failure of a random degree, which may take only so much longer.

use std::ops::Range;
use std::time::Duration;

use larch_workload::Random;
use larchdb::{Edit, Result};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use super::fleet::{Fleet, Shared};
use super::schedule::{Layout, variant};
use crate::jobs::Slowness;
use crate::{Check, Violation, jobs, trace};

const LONGEST_NIGHT: Duration = Duration::from_secs(600);
const ALL_DAY: Duration = Duration::from_secs(100);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// The depots that fail are the first, so the leader is among them.
#[derive(Clone, Copy, Debug)]
enum Failure {
    SlowDisk {
        each_call: Duration,
    },
    SlowProcessor {
        each_job: Duration,
    },
    /// The depot hears the other depots, and is not heard.
    OneWayCut {
        lasts: Duration,
    },
    /// Those depots reach their members, and not the rest of the depots.
    Split {
        depots: usize,
        lasts: Duration,
    },
    /// The same, but each member can reach only its own depot's side, so some vans have a neighbour across the split.
    SplitWithMembers {
        depots: usize,
        lasts: Duration,
    },
    /// Their packets vanish, for good. Until then they may be split off.
    LostRegion {
        depots: usize,
        after_split_of: Duration,
    },
}

pub async fn play(seed: u64) {
    if let Err(error) = play_nights(seed).await {
        trace::violate(Violation { check: Check::HeadsAreWhole, detail: error.to_string() });
    }
}

async fn play_nights(seed: u64) -> Result<()> {
    let mut random = Random::new(seed);
    jobs::set_pace(random.clone().fork(0), 0);
    let layout = Layout::at_the_peak(&mut random);
    let (failure, from) =
        (Failure::new(seed, &mut random, &layout), Duration::from_millis(random.below(3000)));
    trace::note("phase: the fleet forms", format_args!("{layout}; {failure:?} after {from:?}"));
    let shared = Fleet::form(layout.clone(), random.clone().fork(1)).await?;
    (0..layout.members().end).try_for_each(|index| shared.borrow_mut().start(index))?;
    let usual = night(&shared, 0, async { Ok(()) }).await?.max(night(&shared, 1, async { Ok(()) }).await?);
    let judge = |what: &str, took: Duration, allowed: Duration| {
        trace::note(
            &format!("phase: {what} {}", variant(failure)),
            format_args!("{took:?} against {usual:?}"),
        );
        if took > usual + allowed {
            let detail = format!("{took:?} against {usual:?} for {what} {failure:?} from {from:?}; {layout}");
            trace::violate(Violation { check: Check::FailuresCostLittle, detail });
        }
    };
    let took = night(&shared, 2, failure.strike(shared.clone(), from)).await?;
    judge("a night with", took, failure.allowance());
    if let Failure::LostRegion { .. } = failure {
        judge("the night after", night(&shared, 3, async { Ok(()) }).await?, Duration::from_secs(2));
    }
    Ok(())
}

/// Every member works with its radio off. Gives the time from then until each has all the work in its ranges.
async fn night(
    shared: &Shared,
    day: u64,
    failure: impl Future<Output = Result<()>> + 'static,
) -> Result<Duration> {
    let layout = shared.borrow().layout.clone();
    shared.borrow_mut().switch_radios_off(ALL_DAY);
    let key = |author: usize, number: usize| format!("{}{day}/{author}/{number}", layout.district(author));
    for member in layout.members() {
        let (replica, edits) =
            (shared.borrow().replica(member), if layout.is_device(member) { 8 } else { 100 });
        let branch = replica.branch(replica.default_branch())?;
        branch.save((0..edits).map(|number| Edit::put(key(member, number), "surveyed")))?;
        branch.commit("")?;
    }
    sleep(ALL_DAY).await;

    trace::note("phase: the night begins", day);
    let (started, striking) = (Instant::now(), spawn_local(failure));
    let mut due =
        Vec::from_iter(layout.members().flat_map(|reader| layout.members().map(move |it| (reader, it))));
    due.retain(|&(reader, author)| {
        !layout.is_device(reader) || layout.district(reader) == layout.district(author)
    });
    while let Some(&(reader, author)) = due.last() {
        if shared.borrow().replica(reader).snapshot("main")?.get(key(author, 0))?.is_some() {
            due.pop();
        } else if started.elapsed() > LONGEST_NIGHT || trace::has_failed() {
            trace::note(
                "phase: the fleet stalls",
                format_args!("{} lacks {}", layout.name(reader), key(author, 0)),
            );
            break;
        } else {
            sleep(LOOK_EVERY).await;
        }
    }
    let took = started.elapsed();
    striking.await.expect("the trace's hook has recorded any panic")?;
    Ok(took)
}

impl Failure {
    /// Any eight seeds in a row have every kind.
    fn new(seed: u64, random: &mut Random, layout: &Layout) -> Failure {
        // From 1 ms to 4 s, evenly over the doublings.
        let delay = Duration::from_micros((1000 + random.below(1000)) << random.below(12));
        let (depots, lasts) = ((layout.depots().len() - 1) / 2, Duration::from_secs(3 + random.below(40)));
        match seed % 8 {
            0 | 1 => Failure::SlowDisk { each_call: delay },
            2 => Failure::SlowProcessor { each_job: delay },
            3 => Failure::OneWayCut { lasts },
            4 => Failure::Split { depots, lasts },
            5 => Failure::LostRegion { depots, after_split_of: lasts },
            6 => Failure::SplitWithMembers { depots, lasts },
            _ => Failure::LostRegion { depots, after_split_of: Duration::ZERO },
        }
    }

    /// How much longer than a sound night it may make one.
    fn allowance(self) -> Duration {
        match self {
            Failure::SlowDisk { .. } | Failure::SlowProcessor { .. } => Duration::from_secs(15),
            Failure::OneWayCut { lasts }
            | Failure::Split { lasts, .. }
            | Failure::SplitWithMembers { lasts, .. }
            | Failure::LostRegion { after_split_of: lasts, .. } => lasts + Duration::from_secs(10),
        }
    }

    async fn strike(self, shared: Shared, from: Duration) -> Result<()> {
        sleep(from).await;
        trace::note(&format!("fault: {}", variant(self)), format_args!("{self:?}"));
        let others = |depots: usize| -> Range<usize> { depots..shared.borrow().layout.depots().end };
        match self {
            Failure::SlowDisk { each_call } => shared.borrow_mut().slow_down(0, Slowness::OfDisk(each_call)),
            Failure::SlowProcessor { each_job } => {
                shared.borrow_mut().slow_down(0, Slowness::OfProcessor(each_job))
            }
            Failure::OneWayCut { lasts } => shared.borrow_mut().mute(0, lasts),
            Failure::Split { depots, lasts } => {
                let others = others(depots);
                shared.borrow_mut().part(0..depots, others, lasts);
            }
            Failure::SplitWithMembers { depots, lasts } => {
                let layout = shared.borrow().layout.clone();
                let (ones, others): (Vec<_>, Vec<_>) =
                    (0..layout.members().end).partition(|machine| machine % layout.depots().len() < depots);
                for (one, other) in itertools::iproduct!(ones, others) {
                    shared.borrow_mut().part(one..one + 1, other..other + 1, lasts);
                }
            }
            Failure::LostRegion { depots, after_split_of } => {
                let others = others(depots);
                shared.borrow_mut().part(0..depots, others, after_split_of);
                sleep(after_split_of).await;
                (0..depots).try_for_each(|depot| shared.borrow_mut().lose(depot))?;
            }
        }
        Ok(())
    }
}
