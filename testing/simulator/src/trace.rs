//! The record of a run: what happened, how often, and the first broken rule.
//!
//! A run has a thread to itself, so the record is that thread's. The product's own log lines go in it
//! too, which shows how often each of its paths was taken.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Write};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Once;
use std::time::Duration;

use tokio::time::Instant;
use tracing::field::Field;
use tracing::{Event, Metadata, Subscriber, span};

use crate::{Check, Cost, Violation};

/// Whether a run prints its trace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Verbosity {
    /// It prints nothing.
    #[default]
    Silent,
    /// It prints a line for everything that happens.
    Trace,
}

/// What a run did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// The first broken rule.
    pub violation: Option<Violation>,
    /// How often each kind of thing happened.
    pub counts: BTreeMap<String, u64>,
    /// A hash of the whole trace, with its times and every byte on the wires.
    pub fingerprint: u64,
    /// How long it took in simulated time.
    pub simulated: Duration,
    /// What each night cost each van, in a run of [`run_nights`](crate::run_nights).
    pub costs: Vec<Cost>,
}

#[derive(Default)]
struct Trace {
    outcome: Outcome,
    hasher: DefaultHasher,
    verbosity: Verbosity,
    started: Option<Instant>,
    /// The machine whose code is running.
    speaker: String,
    /// For some kinds: who noted each, when, and its detail.
    remembered: BTreeMap<&'static str, Vec<(String, Instant, String)>>,
}

thread_local!(static TRACE: RefCell<Option<Trace>> = const { RefCell::new(None) });

fn with<T>(change: impl FnOnce(&mut Trace) -> T) -> Option<T> {
    TRACE.with_borrow_mut(|trace| trace.as_mut().map(change))
}

pub fn begin(verbosity: Verbosity) {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(|| {
        tracing::subscriber::set_global_default(ProductLog).expect("the simulator is the only subscriber");
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            violate(Violation { check: Check::NoPanic, detail: panic.to_string() });
            report(panic);
        }));
    });
    TRACE.set(Some(Trace { verbosity, ..Trace::default() }));
}

pub fn end() -> Outcome {
    let trace = TRACE.take().unwrap_or_default();
    Outcome { fingerprint: trace.hasher.finish(), ..trace.outcome }
}

pub fn speak_as(name: &str) {
    with(|trace| name.clone_into(&mut trace.speaker));
}

/// Counts one `kind` of thing, and adds it to the trace.
pub fn note(kind: &str, detail: impl Display) {
    let detail = detail.to_string();
    with(|trace| {
        let at = trace.started.get_or_insert_with(Instant::now).elapsed();
        (at, &trace.speaker, kind, &detail).hash(&mut trace.hasher);
        trace.outcome.simulated = at;
        *trace.outcome.counts.entry(kind.into()).or_default() += 1;
        if let Some(all) = trace.remembered.get_mut(kind) {
            all.push((trace.speaker.clone(), Instant::now(), detail.clone()));
        }
        if trace.verbosity == Verbosity::Trace && trace.outcome.violation.is_none() {
            println!("{:8.3} {:8} {kind} {detail}", at.as_secs_f64(), trace.speaker);
        }
    });
}

/// From now on, these kinds can be [recalled](recall).
pub fn remember(kinds: &[&'static str]) {
    with(|trace| trace.remembered.extend(kinds.iter().map(|kind| (*kind, Vec::new()))));
}

pub fn recall(speaker: &str, kind: &str) -> Vec<(Instant, String)> {
    let own = |trace: &mut Trace| {
        trace.remembered[kind].iter().filter(|it| it.0 == speaker).map(|it| (it.1, it.2.clone())).collect()
    };
    with(own).unwrap_or_default()
}

pub fn weigh(cost: Cost) {
    note("cost: a van's night", &cost);
    with(|trace| trace.outcome.costs.push(cost));
}

pub fn fingerprint(bytes: &[u8]) {
    with(|trace| trace.hasher.write(bytes));
}

/// How often the kinds with these words have happened.
pub fn count(words: &str) -> u64 {
    let sum = |trace: &mut Trace| {
        trace.outcome.counts.iter().filter(|(kind, _)| kind.contains(words)).map(|(_, count)| count).sum()
    };
    with(sum).unwrap_or(0)
}

pub fn violate(violation: Violation) {
    with(|trace| _ = trace.outcome.violation.get_or_insert(violation));
}

pub fn has_failed() -> bool {
    with(|trace| trace.outcome.violation.is_some()).unwrap_or(false)
}

struct ProductLog;

impl Subscriber for ProductLog {
    fn enabled(&self, metadata: &Metadata) -> bool {
        let crates = ["larchdb", "larch_sync", "larch_core", "larch_history", "larch_records"];
        metadata.is_event() && crates.iter().any(|name| metadata.target().starts_with(name))
    }

    fn event(&self, event: &Event) {
        let (mut kind, mut detail) = (String::from("path: "), String::new());
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
            let _ = match field.name() {
                "message" => write!(kind, "{value:?}"),
                name => write!(detail, "{name}={value:?} "),
            };
        });
        note(&kind, detail);
    }

    fn new_span(&self, _: &span::Attributes) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}
