//! `larch-model`: plays a range of seeds, or one history.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Instant;

use clap::Parser;
use larch_model::{Fault, History, Theme, errands, invent, play, play_errands, shrink, shrink_errands};
use larch_model::{invent_devices, play_devices, shrink_devices};
use larch_model::{invent_review, play_review, shrink_review, trace_review};
use parking_lot::Mutex;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Plays histories of crews' work on real replicas, and judges them by what the crews did and saw.
#[derive(Parser)]
struct Arguments {
    /// Plays this history alone, and prints each step's result: "v1 put k B; v2 put k C".
    history: Option<History>,
    /// The same, for this seed's history.
    #[arg(long, conflicts_with = "history")]
    replay: Option<u64>,
    /// Plays histories of exports and imports, with an oracle of their own.
    #[arg(long, conflicts_with_all = ["history", "replay"])]
    files: bool,
    /// Plays histories of slips, holds and operators' decisions, with an oracle of their own. Given one, plays that alone.
    #[arg(long, value_name = "HISTORY", conflicts_with_all = ["history", "replay", "files"])]
    review: Option<Option<String>>,
    /// Plays histories of devices whose ranges change, with an oracle of their own. Given one, plays that alone.
    #[arg(long, value_name = "HISTORY", conflicts_with_all = ["history", "replay", "files", "review"])]
    devices: Option<Option<String>>,
    /// How many seeds to play.
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// The first of them.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// The themes that histories may have, beside the basic steps. The default is all.
    #[arg(long, value_delimiter = ',', num_args = 0..)]
    only: Option<Vec<Theme>>,
    /// Themes that every history has, so that rare meetings between them come sooner.
    #[arg(long, value_delimiter = ',')]
    with: Vec<Theme>,
    /// Themes to leave out.
    #[arg(long, value_delimiter = ',')]
    without: Vec<Theme>,
    /// How many failures to shrink and print. The rest are only counted.
    #[arg(long, default_value_t = 10)]
    shown: u64,
    /// Shrinks and prints only failures of these kinds.
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// How many histories to play at once.
    #[arg(long, default_value_t = thread::available_parallelism().map_or(1, usize::from))]
    threads: usize,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(Some(history)) = &arguments.devices {
        let violation = play_devices(history, true).err().inspect(|violation| println!("{violation}"));
        return ExitCode::from(u8::from(violation.is_some()));
    }
    if let Some(Some(history)) = &arguments.review {
        let violation = trace_review(history).err().inspect(|violation| println!("{violation}"));
        return ExitCode::from(u8::from(violation.is_some()));
    }
    let mut themes = arguments.only.clone().unwrap_or_else(|| Theme::all().into());
    themes.retain(|theme| !arguments.without.contains(theme));
    let is_right = match arguments
        .history
        .clone()
        .or(arguments.replay.map(|seed| invent(seed, &themes, &arguments.with)))
    {
        Some(history) => replay(&history),
        None => search(&arguments, &themes),
    };
    if is_right { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn replay(history: &History) -> bool {
    println!("{history}");
    let played = play(history, true);
    played.end.iter().for_each(|(key, sides)| println!("{key}={sides}"));
    played.violation.inspect(|violation| println!("{violation}")).is_none()
}

fn search(arguments: &Arguments, themes: &[Theme]) -> bool {
    let ([next, failed, shown], started) = ([0; 3].map(AtomicU64::new), Instant::now());
    let counts = Mutex::new(BTreeMap::<String, [u64; 2]>::new());
    let work = || {
        let numbers = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        for seed in numbers.take_while(|&it| it < arguments.seeds).map(|it| arguments.from.wrapping_add(it)) {
            if seed != arguments.from && seed.is_multiple_of(1000) {
                eprintln!("at seed {seed}, {} have gone wrong", failed.load(Relaxed));
            }
            let is_shown = |fault: Fault| {
                failed.fetch_add(1, Relaxed);
                let is_wanted = arguments.faults.is_empty() || arguments.faults.contains(&fault);
                is_wanted && shown.fetch_add(1, Relaxed) < arguments.shown
            };
            if arguments.devices.is_some() {
                match play_devices(&invent_devices(seed), false) {
                    Ok(happened) => {
                        happened.into_iter().for_each(|it| counts.lock().entry(it).or_default()[0] += 1)
                    }
                    Err(violation) if is_shown(violation.fault) => {
                        let (short, violation) = shrink_devices(&invent_devices(seed), violation);
                        println!("seed {seed}: {short}  => {violation}");
                    }
                    Err(_) => {}
                }
                continue;
            }
            if arguments.review.is_some() {
                if let Err(violation) = larch_model::play_saves_under_a_slip(seed)
                    && is_shown(violation.fault)
                {
                    println!("seed {seed}, saves under a slip  => {violation}");
                }
                if let Err(violation) = larch_model::play_lookalikes(seed)
                    && is_shown(violation.fault)
                {
                    println!("seed {seed}, lookalikes  => {violation}");
                }
                match play_review(&invent_review(seed)) {
                    Ok(happened) => {
                        happened.into_iter().for_each(|it| counts.lock().entry(it).or_default()[0] += 1)
                    }
                    Err(violation) if is_shown(violation.fault) => {
                        let (short, violation) = shrink_review(&invent_review(seed), violation);
                        println!("seed {seed}: {short}  => {violation}");
                    }
                    Err(_) => {}
                }
                continue;
            }
            if arguments.files {
                match play_errands(&errands(seed)) {
                    Ok(imports) => {
                        let mut counts = counts.lock();
                        counts
                            .entry("import".into())
                            .or_default()
                            .iter_mut()
                            .zip(imports)
                            .for_each(|(all, more)| *all += more);
                    }
                    Err(violation) if is_shown(violation.fault) => {
                        let (short, violation) = shrink_errands(errands(seed), violation);
                        println!("seed {seed}: {short:?}  => {violation}");
                    }
                    Err(_) => {}
                }
                continue;
            }
            let history = invent(seed, themes, &arguments.with);
            let played = play(&history, false);
            for (verb, has_acted) in played.steps {
                counts.lock().entry(verb.into()).or_default()[usize::from(!has_acted)] += 1;
            }
            if let Some(violation) = played.violation.filter(|violation| is_shown(violation.fault)) {
                let (short, violation) = shrink(history, violation);
                println!("seed {seed}: {short}  => {violation}");
            }
        }
    };
    thread::scope(|scope| (0..arguments.threads.max(1)).for_each(|_| drop(scope.spawn(work))));

    println!("{:>10} {:>8}", "done", "idle");
    counts.lock().iter().for_each(|(verb, [done, idle])| println!("{done:>10} {idle:>8}  {verb}"));
    let (failed, seconds) = (failed.into_inner(), started.elapsed().as_secs_f64());
    println!("{failed} of {} histories went wrong, in {seconds:.1} s", arguments.seeds);
    failed == 0
}
