//! Nights on a paused clock, with a depot and vans of given speeds.

use super::*;

const DAY: u64 = 8_000_000;
const COMMIT: u64 = 10_000;
const BYTES: u64 = 17;
const THREE_LINKS: f64 = 720e3;
const TICK: Duration = Duration::from_millis(10);
/// From a step's publication to its first byte, and from its last byte to the depot's hearing of that.
const LATENCY: Duration = Duration::from_millis(300);

#[derive(Debug, Default)]
struct Night {
    steps: Vec<u64>,
    /// For how long the vans had nothing to take, after the first step.
    dry: Duration,
    longest_step: Duration,
}

/// A day's edits, of which each costs the depot `each` to merge and as much to encode, for vans that take `rate`.
async fn night(pacing: &mut Pacing, each: Duration, rate: f64) -> Night {
    let (mut night, mut merged) = (Night::default(), 0);
    // Each stage has its steps in order: when it will be done with one, the edits up to it, and its own.
    let [mut merging, mut encoding, mut taking] = [const { VecDeque::<(Instant, u64, u64)>::new() }; 3];
    let mut vans_free_at = None;
    while merged < DAY || merging.len() + encoding.len() + taking.len() > 0 {
        let now = Instant::now();
        if let Some((_, upto, edits)) = merging.pop_front_if(|step| step.0 <= now) {
            pacing.merged(upto, edits, each * edits as u32);
            let start = encoding.back().map_or(now, |step| step.0);
            encoding.push_back((start + each * edits as u32, upto, edits));
        }
        if let Some((_, upto, edits)) = encoding.pop_front_if(|step| step.0 <= now) {
            pacing.published(upto, BYTES * edits, each * edits as u32);
            let free_at = vans_free_at.unwrap_or(now + LATENCY);
            let takes = seconds((BYTES * edits) as f64 / rate);
            night.dry += (now + LATENCY) - free_at;
            night.longest_step = night.longest_step.max(takes);
            let done_at = *vans_free_at.insert(free_at.max(now + LATENCY) + takes);
            taking.push_back((done_at + LATENCY, upto, edits));
        }
        if let Some((_, upto, _)) = taking.pop_front_if(|step| step.0 <= now) {
            pacing.vans_reached(Some(upto));
        }
        if merging.is_empty() && merged < DAY {
            let edits = pacing.next_step(DAY - merged).next_multiple_of(COMMIT).min(DAY - merged);
            merged += edits;
            merging.push_back((now + each * edits as u32, merged, edits));
            night.steps.push(edits);
        }
        tokio::time::advance(TICK).await;
    }
    night
}

#[tokio::test(start_paused = true)]
async fn a_quick_depot_makes_few_steps_and_keeps_links_of_any_speed_full() {
    for (micros, rate, most_steps) in [(3, THREE_LINKS, 10), (3, THREE_LINKS / 3.0, 13), (1, 3e6, 12)] {
        let night = night(&mut Pacing::new(), Duration::from_micros(micros), rate).await;
        println!("{micros} {rate} {} {night:?}", night.steps.len());
        assert_eq!(night.steps[0], COMMIT);
        assert!(night.steps.len() <= most_steps && night.dry < Duration::from_millis(100), "{night:?}");
        assert!(night.longest_step < LONGEST_STEP * 21 / 20, "{night:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_depot_keeps_its_steps_short() {
    let each = Duration::from_micros(40);
    let night = night(&mut Pacing::new(), each, THREE_LINKS).await;
    let largest = *night.steps.iter().max().unwrap();
    assert!((STEADY_WORK..STEADY_WORK * 11 / 10).contains(&(each * 2 * largest as u32)), "{night:?}");
}

#[tokio::test(start_paused = true)]
async fn a_night_on_thin_links_does_not_starve_the_next_on_good_ones() {
    let mut pacing = Pacing::new();
    night(&mut pacing, Duration::from_micros(3), THREE_LINKS / 10.0).await;
    tokio::time::advance(Duration::from_secs(3600)).await;
    let night = night(&mut pacing, Duration::from_micros(3), THREE_LINKS).await;
    assert!(night.steps[0] == COMMIT && night.dry < Duration::from_millis(100), "{night:?}");
}

#[tokio::test(start_paused = true)]
async fn small_edits_after_large_ones_do_not_spoil_the_next_night() {
    let (mut pacing, took) = (Pacing::new(), Duration::from_secs(3));
    for (commits, edits, bytes) in [(1, 3_000, 100_000), (2, 3_000, 100_000), (3, 1_000_000, 17)] {
        pacing.merged(commits, edits, took);
        pacing.published(commits, edits * bytes, took);
    }
    // The vans stall before the last step.
    for commits in [1, 2] {
        tokio::time::advance(Duration::from_secs(400)).await;
        pacing.vans_reached(Some(commits));
    }
    tokio::time::advance(Duration::from_secs(3600)).await;
    assert_eq!(pacing.next_step(DAY), SMALLEST_STEP);
    assert!(!pacing.may_hold_back(1_000_000) && !pacing.are_vans_busy());
}

#[tokio::test(start_paused = true)]
async fn a_small_step_in_the_middle_of_a_night_does_not_start_it_again() {
    let (mut pacing, each) = (Pacing::new(), Duration::from_micros(3));
    for (commits, edits) in [(1, 10_000), (2, 30_000), (3, 1_000_000), (4, 10_000)] {
        pacing.merged(commits, edits, each * edits as u32);
        pacing.published(commits, BYTES * edits, each * edits as u32);
    }
    for (commits, edits) in [(1, 10_000), (2, 30_000)] {
        tokio::time::advance(seconds((BYTES * edits) as f64 / THREE_LINKS)).await;
        pacing.vans_reached(Some(commits));
    }
    assert!(pacing.next_step(DAY) > 2_000_000);
}

#[tokio::test(start_paused = true)]
async fn steps_grow_before_the_vans_have_shown_their_speed() {
    let (mut pacing, took) = (Pacing::new(), Duration::from_millis(50));
    for (commits, edits) in [(1, 10_000), (2, 20_000), (3, 30_000)] {
        pacing.merged(commits, edits, took);
        pacing.published(commits, BYTES * edits, took);
    }
    assert_eq!(pacing.affordable(), SMALLEST_STEP);
    tokio::time::advance(Duration::from_millis(500)).await;
    assert_eq!(pacing.affordable(), 30_000 * MOST_GROWTH);
}

#[tokio::test(start_paused = true)]
async fn late_commits_wait_for_each_other_only_while_the_vans_have_plenty() {
    let (mut pacing, took) = (Pacing::new(), Duration::from_millis(50));
    for (commits, edits) in [(1, 10_000), (2, 30_000), (3, 1_000_000)] {
        pacing.merged(commits, edits, took);
        pacing.published(commits, BYTES * edits, took);
    }
    let mut take = async |commits, edits| {
        tokio::time::advance(seconds((BYTES * edits) as f64 / THREE_LINKS)).await;
        pacing.vans_reached(Some(commits));
        pacing.merged(commits + 3, 100, Duration::ZERO);
        pacing.published(commits + 3, BYTES * 100, took);
        pacing.gathered_at() - Instant::now()
    };
    take(1, 10_000).await;
    assert_eq!(take(2, 30_000).await, LONGEST_GATHERING);
    assert!(take(3, 1_000_000).await < Duration::from_millis(100));
}

/// A depot that has just published a step of `edits`, for vans that have shown the speed of three links.
async fn having_published(edits: u64, each: Duration) -> Pacing {
    let mut pacing = Pacing::new();
    for (commits, edits) in [(1, COMMIT), (2, COMMIT), (3, edits)] {
        pacing.merged(commits, edits, each * edits as u32);
        pacing.published(commits, BYTES * edits, each * edits as u32);
    }
    for commits in [1, 2] {
        tokio::time::advance(seconds((BYTES * COMMIT) as f64 / THREE_LINKS)).await;
        pacing.vans_reached(Some(commits));
    }
    pacing
}

#[tokio::test(start_paused = true)]
async fn a_swamped_depot_lets_its_vans_run_dry_for_a_larger_step_but_not_for_long() {
    let pacing = having_published(30_000, Duration::from_micros(40)).await;
    let wait = |backlog| pacing.due_while_swamped(backlog, true) - Instant::now();
    assert!((LONGEST_DROUGHT..LONGEST_DROUGHT + Duration::from_secs(1)).contains(&wait(80_000)));
    assert_eq!((wait(90_000), pacing.step_while_swamped()), (Duration::ZERO, 90_000));
}

#[tokio::test(start_paused = true)]
async fn a_stream_begins_just_in_time_and_takes_all_that_vans_can_in_the_longest_step() {
    // The vans need 14 s for this step, and the depot 10 s for each million edits.
    let pacing = having_published(600_000, Duration::from_micros(5)).await;
    assert_eq!((pacing.due_while_swamped(2_000_000, true) - Instant::now()).as_secs(), 4);
    assert_eq!(pacing.due_while_swamped(2_000_000, false), Instant::now());
    assert!(pacing.next_step(3_000_000) < 1_200_000);
    assert_eq!(pacing.next_stream(3_000_000), 3_000_000);
    assert!((3_700_000..3_900_000).contains(&pacing.next_stream(DAY)));
    assert_eq!(Pacing::new().next_stream(DAY), SMALLEST_STEP, "a night starts with a small step");
}

#[tokio::test(start_paused = true)]
async fn a_slow_depot_streams_although_its_steps_have_stopped_growing() {
    let pacing = having_published(250_000, Duration::from_micros(20)).await;
    assert!(pacing.next_step(2_000_000) <= 250_000);
    assert_eq!(pacing.next_stream(2_000_000), 2_000_000);
}

#[tokio::test(start_paused = true)]
async fn a_swamped_depot_gathers_until_its_vans_are_about_to_run_out() {
    // The vans have 5.4 s of this step left, and the depot needs 2.6 s for one of 1,300,000 edits.
    let pacing = having_published(400_000, Duration::from_micros(1)).await;
    tokio::time::advance(SPEED_SHOWS_AFTER).await;
    let wait = pacing.due_while_swamped(1_300_000, false) - Instant::now();
    assert!((2100..2300).contains(&wait.as_millis()), "{wait:?}");
    tokio::time::advance(wait).await;
    assert!(pacing.next_step(1_300_000) >= 1_290_000);
}

#[tokio::test(start_paused = true)]
async fn slow_vans_do_not_make_a_large_stores_steps_sparse() {
    let (mut pacing, each) = (Pacing::new(), Duration::from_micros(3));
    pacing.keys = 2_000_000_000;
    let night = night(&mut pacing, each, THREE_LINKS / 30.0).await;
    assert!(
        night.steps[night.steps.len() - 1] > DAY / 2 && night.dry < Duration::from_millis(100),
        "{night:?}"
    );
}
