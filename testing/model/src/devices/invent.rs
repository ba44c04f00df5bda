//! Drawing a history of devices from a seed.

use itertools::Itertools;
use larch_workload::Random;

use super::{KEYS, LIMITED};

const ALWAYS: [&str; 10] = [
    "T put K",
    "T put K",
    "T put K",
    "T commit",
    "T sync D",
    "T sync D",
    "T sync D",
    "v1 put K",
    "v1 sync D",
    "v1 sync D",
];

/// A history has about half of these.
const GROUPS: [&[&str]; 11] = [
    &["T add K", "T drop K"],
    &["T delete K", "v1 delete K"],
    &["T round D", "T round D"],
    &["T post D", "T collect"],
    &["T sync v1", "T round v1"],
    &["T cut D N", "T cut D N"],
    &["d1 sync d2", "D send D"],
    &["D backup", "D restore"],
    &["T aside K", "T merge"],
    &["T oops K", "T slip D K"],
    &["T gc", "D gc"],
];

/// From this seed on, histories have these steps too. The earlier seeds stay as they were.
const FIRST_HARSH_SEED: u64 = 1_000_000;
const HARSH: [&str; 5] = ["v1 flip D K", "D backup", "D restore", "d2 destroy", "T delete K"];

/// From this one on, devices are restored too, and more often meet the van.
const FIRST_SEED_WITH_RESTORED_DEVICES: u64 = 10_000_000;
const RESTORING: [&str; 6] =
    ["T backup", "T restore D sync", "T restore D round", "D restore", "T sync v1", "T round v1"];

/// A history for that seed, such as `t1 put a; t1 drop a; t1 sync d1`.
pub fn invent_devices(seed: u64) -> String {
    let mut random = Random::new(seed);
    let mut below = |count: usize| random.below(count as u64) as usize;
    let devices = &[["t1", "t2", LIMITED], [LIMITED, "t1", "t2"]][below(2)][..=below(3)];
    let (depots, keys) = (&["d1", "d2"][..[1, 2, 2][below(3)]], &KEYS[..=below(KEYS.len())]);
    let mut forms = ALWAYS.iter().chain(GROUPS.into_iter().filter(|_| below(2) == 0).flatten()).collect_vec();
    forms.extend(HARSH.iter().filter(|_| seed >= FIRST_HARSH_SEED));
    let restores_devices = seed >= FIRST_SEED_WITH_RESTORED_DEVICES;
    forms.extend(RESTORING.iter().filter(|_| restores_devices));
    let backups =
        devices.iter().chain(depots).filter(|_| restores_devices).map(|name| format!("{name} backup"));
    let steps = (0..[15, 30, 45][below(3)]).map(|_| {
        let words = forms[below(forms.len())].split(' ').map(|word| match word {
            "T" => devices[below(devices.len())].into(),
            "D" => depots[below(depots.len())].into(),
            "K" => keys[below(keys.len())].into(),
            "N" => (300 + below(1500)).to_string(),
            _ => word.into(),
        });
        words.collect::<Vec<String>>().join(" ")
    });
    backups.chain(steps).join("; ")
}
