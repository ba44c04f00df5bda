//! Runs that ask whether busy depots keep to one chain of steps. Merging and encoding take time, and crews never stop
//! committing, so depots that part get no lull in which to meet again.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use itertools::Itertools;
use larch_workload::Random;
use larchdb::{Edit, Result};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use super::fleet::{Fleet, Shared};
use super::schedule::{Layout, variant};
use crate::jobs::Slowness;
use crate::{Check, Violation, jobs, trace};

const MAINLINE: &str = "node: reaches a mainline";
const STEP: &str = "path: a step is published";
const COMMIT_EVERY: Duration = Duration::from_millis(250);
const VANS_EDITS: usize = 300;
const TROUBLE_AT: Duration = Duration::from_secs(5);
/// After a trouble has ended, depots have this long to find one chain, and are then watched for as long again.
const GRACE: Duration = Duration::from_secs(20);
const USUAL: Slowness = merging(200, 200);
/// The most by which a depot may trail the others' mainlines.
const LONGEST_LAG: Duration = Duration::from_secs(5);

const fn merging(merge: u64, encoding: u64) -> Slowness {
    Slowness::AtMerging { merge: Duration::from_millis(merge), encoding: Duration::from_millis(encoding) }
}

/// The first depot leads when these strike.
#[derive(Clone, Copy, Debug)]
enum Trouble {
    LeaderEncodesSlowly,
    /// Each of its merges takes as long as several of the leader's ticks.
    FollowerMergesSlowly,
    FollowerIsCutOff(Duration),
    LeadersRegionIsCutOff(Duration),
    LeaderRestarts(Duration),
    LeadersRegionIsLost,
}

pub async fn play(seed: u64) {
    if let Err(error) = play_night(seed).await {
        trace::violate(Violation { check: Check::HeadsAreWhole, detail: error.to_string() });
    }
}

async fn play_night(seed: u64) -> Result<()> {
    let mut random = Random::new(seed);
    jobs::set_pace(random.clone().fork(0), 0);
    let (layout, trouble) = (Layout::of_a_busy_night(&mut random), Trouble::new(seed, &mut random));
    trace::note("phase: the fleet forms", format_args!("{layout}; {trouble:?}"));
    let shared = Fleet::form(layout.clone(), random.clone().fork(1)).await?;
    (0..layout.members().end).try_for_each(|index| shared.borrow_mut().start(index))?;
    layout.depots().for_each(|depot| shared.borrow_mut().slow_down(depot, USUAL));
    sleep(GRACE).await;

    trace::remember(&[MAINLINE, STEP]);
    let started = Instant::now();
    let striking = spawn_local(trouble.strike(shared.clone()));
    let settled = started + trouble.settles_after();
    let mut rounds = 0;
    while Instant::now() < settled + GRACE && !trace::has_failed() {
        work(&shared, &layout, rounds)?;
        rounds += 1;
        sleep(COMMIT_EVERY).await;
    }
    let (stopped, depots) =
        (Instant::now(), striking.await.expect("the trace's hook has recorded any panic")?);
    sleep(GRACE).await;

    let names = depots.clone().map(|depot| layout.name(depot)).collect_vec();
    if let Err(detail) = judge(&names, settled..stopped, trouble) {
        trace::violate(Violation {
            check: Check::OneChain,
            detail: format!("{detail}; {trouble:?}; {layout}"),
        });
    }
    for (reader, author) in depots.chain(layout.vans()).cartesian_product(layout.members()) {
        if !shared.borrow().replica(reader).snapshot("main")?.contains(key(&layout, author, rounds - 1, 0))? {
            let detail = format!("{} lacks {}'s work; {trouble:?}", layout.name(reader), layout.name(author));
            trace::violate(Violation { check: Check::Converges, detail });
        }
    }
    Ok(())
}

fn key(layout: &Layout, author: usize, round: usize, number: usize) -> String {
    format!("{}{author}/{round:04}/{number:03}", layout.district(author))
}

fn work(shared: &Shared, layout: &Layout, round: usize) -> Result<()> {
    for member in layout.members() {
        let (replica, edits) =
            (shared.borrow().replica(member), if layout.is_device(member) { 1 } else { VANS_EDITS });
        let branch = replica.branch(replica.default_branch())?;
        branch.save((0..edits).map(|number| Edit::put(key(layout, member, round, number), "surveyed")))?;
        branch.commit("")?;
    }
    Ok(())
}

/// Goes by what each depot reported: the mainlines that it reached, and the steps that it published.
fn judge(depots: &[String], watched: Range<Instant>, trouble: Trouble) -> Result<(), String> {
    let count = |word: &str| word.trim_start_matches("commits=").parse::<u64>().ok();
    let commits = |detail: &str| detail.split(' ').find_map(count).expect("each names its commits");
    let mainlines = depots.iter().map(|depot| trace::recall(depot, MAINLINE)).collect_vec();
    let by = |at: Instant| {
        mainlines.iter().map(move |own| own.iter().rfind(|it| it.0 <= at).map_or(0, |it| commits(&it.1)))
    };
    let (first, last) = (by(watched.start).max().unwrap_or(0), by(watched.end).max().unwrap_or(0));
    let is_watched = |detail: &String| (first + 1..=last).contains(&commits(detail));
    let [reached, ends] = [MAINLINE, STEP].map(|kind| {
        let details = |depot| trace::recall(depot, kind).into_iter().map(|it| it.1).filter(is_watched);
        depots.iter().map(|depot| BTreeSet::from_iter(details(depot))).collect_vec()
    });
    if !reached.iter().any(|leaders| reached.iter().all(|own| own.is_subset(leaders))) {
        return Err(format!("no depot had all the others' mainlines between {first} and {last} commits"));
    }
    let ends = ends.iter().map(|own| BTreeSet::from_iter(own.iter().map(|it| commits(it)))).collect_vec();
    if !ends.iter().all_equal() || ends[0].is_empty() {
        return Err(format!("the depots ended their steps at {ends:?}"));
    }
    // Every depot encodes every step, so one that is slow at that cannot keep up.
    let excused = usize::from(matches!(trouble, Trouble::LeaderEncodesSlowly));
    if by(watched.end).skip(excused).min() < by(watched.end - LONGEST_LAG).max() {
        return Err(format!(
            "the depots had {:?} commits when the crews stopped",
            by(watched.end).collect_vec()
        ));
    }
    Ok(())
}

impl Trouble {
    /// Any six seeds in a row have every kind.
    fn new(seed: u64, random: &mut Random) -> Trouble {
        let lasts = Duration::from_secs(7 + random.below(14));
        match seed % 6 {
            0 => Trouble::LeaderEncodesSlowly,
            1 => Trouble::FollowerMergesSlowly,
            2 => Trouble::FollowerIsCutOff(lasts),
            3 => Trouble::LeadersRegionIsCutOff(lasts),
            4 => Trouble::LeaderRestarts(lasts),
            _ => Trouble::LeadersRegionIsLost,
        }
    }

    fn settles_after(self) -> Duration {
        match self {
            Trouble::LeaderEncodesSlowly | Trouble::FollowerMergesSlowly => TROUBLE_AT,
            Trouble::FollowerIsCutOff(lasts)
            | Trouble::LeadersRegionIsCutOff(lasts)
            | Trouble::LeaderRestarts(lasts) => TROUBLE_AT + lasts + GRACE,
            Trouble::LeadersRegionIsLost => TROUBLE_AT + GRACE,
        }
    }

    /// Gives the depots that are left.
    async fn strike(self, shared: Shared) -> Result<Range<usize>> {
        sleep(TROUBLE_AT).await;
        trace::note(&format!("fault: {}", variant(self)), format_args!("{self:?}"));
        let all = shared.borrow().layout.depots();
        let (region, last) = ((all.len() - 1) / 2, all.end - 1);
        match self {
            Trouble::LeaderEncodesSlowly => shared.borrow_mut().slow_down(0, merging(200, 2000)),
            Trouble::FollowerMergesSlowly => shared.borrow_mut().slow_down(last, merging(700, 200)),
            Trouble::FollowerIsCutOff(lasts) => shared.borrow_mut().part(0..last, last..all.end, lasts),
            Trouble::LeadersRegionIsCutOff(lasts) => {
                shared.borrow_mut().part(0..region, region..all.end, lasts)
            }
            Trouble::LeaderRestarts(away) => {
                shared.borrow_mut().stop(0)?;
                sleep(away).await;
                shared.borrow_mut().start(0)?;
            }
            Trouble::LeadersRegionIsLost => {
                (0..region).try_for_each(|depot| shared.borrow_mut().lose(depot))?;
                return Ok(region..all.end);
            }
        }
        Ok(all)
    }
}
