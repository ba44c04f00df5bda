//! Playing a history, and cutting down one that goes wrong.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use itertools::Itertools;
use larchdb::Limits;

use crate::fleet::Fleet;
use crate::history::Start;
use crate::{Fault, History, Sides, Violation};

/// What came of a history.
#[derive(Debug, Default)]
pub struct Played {
    /// The first wrong result.
    pub violation: Option<Violation>,
    /// What each key held once everything had reached mainline.
    pub end: BTreeMap<String, Sides>,
    /// For each step that was played: its verb, and whether it did anything.
    pub steps: Vec<(&'static str, bool)>,
}

/// Plays the steps, and then has all work reach every depot. With `is_verbose`, prints each step's result.
pub fn play(history: &History, is_verbose: bool) -> Played {
    let mut played = Played::default();
    let outcome = catch_unwind(AssertUnwindSafe(|| {
        let mut fleet = Fleet::new(history.start, is_verbose);
        limits_for(history).simulate();
        for step in &history.steps {
            played.steps.push((step.action.verb, fleet.take(step)?));
        }
        fleet.finish()
    }));
    Limits::REAL.simulate();
    match outcome.unwrap_or_else(|_| Err(Fault::Failed.with("a panic"))) {
        Ok(end) => played.end = end,
        Err(violation) => played.violation = Some(violation),
    }
    played
}

/// No history is long enough for a depot's index to have tiers, so two in three get them after a few commits.
fn limits_for(history: &History) -> Limits {
    let commits_in_a_tier = [1, 40, Limits::REAL.commits_in_a_tier][history.steps.len() % 3];
    let unpacked_commits = [0, Limits::REAL.unpacked_commits, 0, 2][history.steps.len() % 4];
    Limits {
        commits_in_a_tier,
        indexed_in_a_round: 8,
        unpacked_commits,
        commits_packed_at_once: 1,
        ..Limits::REAL
    }
}

/// A history that goes wrong in the same way, and from which no step and no two neighbours can be left out.
pub fn shrink(mut history: History, mut violation: Violation) -> (History, Violation) {
    let mut attempt = |history: &mut History, trial: History| {
        let again = play(&trial, false).violation.filter(|again| again.fault == violation.fault);
        again.map(|again| (*history, violation) = (trial, again)).is_some()
    };
    loop {
        let length = history.steps.len();
        for width in [8, 4, 2, 1] {
            for end in (width..=history.steps.len()).rev() {
                if end <= history.steps.len() {
                    let mut trial = history.clone();
                    trial.steps.drain(end - width..end);
                    attempt(&mut history, trial);
                }
            }
        }
        if history.steps.len() == length {
            break;
        }
    }
    for (start, simpler) in [(Start::Spellings, Start::Fields), (Start::Fields, Start::Records)] {
        if history.start == start {
            let trial = History { start: simpler, ..history.clone() };
            attempt(&mut history, trial);
        }
    }
    (history, violation)
}

/// The same for a history that is only text, from which no single step can be left out.
pub fn shrink_text(
    history: &str,
    mut violation: Violation,
    play: impl Fn(&str) -> Option<Violation>,
) -> (String, Violation) {
    let mut steps = history.split("; ").collect_vec();
    for at in (0..steps.len()).rev().cycle().take(2 * steps.len()) {
        let trial = steps.iter().enumerate().filter(|it| it.0 != at).map(|it| *it.1).collect_vec();
        if trial.len() < steps.len()
            && let Some(again) = play(&trial.join("; ")).filter(|it| it.fault == violation.fault)
        {
            (steps, violation) = (trial, again);
        }
    }
    (steps.join("; "), violation)
}
