//! A quick sample of what `larch-model` plays at length.

use std::collections::BTreeSet;
use std::ops::Range;

use larch_model::{History, Theme, invent, play, shrink};

fn sample(seeds: Range<u64>) {
    let (mut tried, mut done) = (BTreeSet::new(), BTreeSet::new());
    for seed in seeds {
        let history = invent(seed, Theme::all(), &[]);
        let played = play(&history, false);
        if let Some(violation) = played.violation {
            let (short, violation) = shrink(history, violation);
            panic!("seed {seed}: {short}  => {violation}");
        }
        tried.extend(played.steps.iter().map(|(verb, _)| *verb));
        done.extend(played.steps.iter().filter(|(_, has_acted)| *has_acted).map(|(verb, _)| *verb));
    }
    assert_eq!(done, tried, "some kind of step never did anything");
}

#[test]
fn the_first_half_passes() {
    sample(0..150);
}

#[test]
fn the_second_half_passes() {
    sample(150..300);
}

#[test]
fn a_history_replays_from_its_text() {
    for seed in 0..20 {
        let history = invent(seed, Theme::all(), &[]);
        let read: History = history.to_string().parse().unwrap();
        assert_eq!(format!("{:?}", play(&read, false)), format!("{:?}", play(&history, false)));
    }
}
