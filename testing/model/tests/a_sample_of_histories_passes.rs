//! A quick sample of what `larch-model` plays at length.

use std::collections::BTreeSet;

use larch_model::{History, Theme, invent, play, shrink};

use crate::parts::in_parts;

/// Each kind of step that is tried must do something at least once.
fn all_did_something(happened: &BTreeSet<String>) {
    for verb in happened.iter().filter_map(|it| it.strip_suffix(" false")) {
        assert!(happened.contains(&format!("{verb} true")), "{verb} never did anything");
    }
}

fn play_seed(seed: u64) -> Vec<String> {
    let history = invent(seed, Theme::all(), &[]);
    let played = play(&history, false);
    if let Some(violation) = played.violation {
        let (short, violation) = shrink(history, violation);
        panic!("seed {seed}: {short}  => {violation}");
    }
    played.steps.iter().map(|(verb, has_acted)| format!("{verb} {has_acted}")).collect()
}

in_parts!(the_first_half_passes, 0..150, play_seed, all_did_something, a b c d e);
in_parts!(the_second_half_passes, 150..300, play_seed, all_did_something, a b c d e);

#[test]
fn a_history_replays_from_its_text() {
    for seed in 0..20 {
        let history = invent(seed, Theme::all(), &[]);
        let read: History = history.to_string().parse().unwrap();
        assert_eq!(format!("{:?}", play(&read, false)), format!("{:?}", play(&history, false)));
    }
}
