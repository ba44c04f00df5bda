//! The model's shortcut for "has seen" agrees with replaying the nights by the book.

use std::collections::{BTreeMap, BTreeSet};

use clap::Parser;
use larch_workload::Workload;

use super::{Model, Sides, Source};
use crate::{scenario::Scenario, topology::Member};

#[derive(Parser)]
struct Options {
    #[command(flatten)]
    scenario: Scenario,
}

/// A write, and the numbers of all the writes that its van knew of.
struct Known {
    key: Vec<u8>,
    value: Option<Vec<u8>>,
    saw: BTreeSet<usize>,
}

fn sides(source: &Source, writes: &[Known], known: &BTreeSet<usize>, key: &[u8]) -> Sides {
    let to_key = || known.iter().filter(|&&write| writes[write].key == key);
    let latest = to_key().filter(|write| !to_key().any(|&other| writes[other].saw.contains(write)));
    let sides: Sides = latest.map(|&write| writes[write].value.clone()).collect();
    if sides.is_empty() { [source.base_value(key)].into() } else { sides }
}

#[test]
fn the_model_matches_explicit_knowledge_when_vans_are_away_and_values_recur() {
    assert!(conflicts_and_put_backs("--vans 5 --away-every 2").0 > 20);
}

#[test]
fn the_model_matches_explicit_knowledge_when_away_vans_put_keys_back() {
    assert!(conflicts_and_put_backs("--vans 40 --away-every 2 --away-nights 4").1 > 0);
}

fn conflicts_and_put_backs(options: &str) -> (usize, usize) {
    let scenario = Options::parse_from(format!("fleet --workload short {options}").split(' ')).scenario;
    let source = Source::Generated { workload: Workload::new(scenario.workload, 40, 1), edits: 15 };
    let (mut writes, mut mainline) = (Vec::<Known>::new(), BTreeSet::new());
    let mut known = BTreeMap::<Member, BTreeSet<usize>>::new();
    let (mut conflicts, mut put_backs) = (0, 0);
    for night in 0..6 {
        for van in 0..scenario.vans {
            let known = known.entry(Member::Van(van)).or_default();
            for key in source.day_keys(van, night) {
                let seen = sides(&source, &writes, known, &key);
                let value = source.edit(van, night, &key, seen.last().and_then(Option::as_deref));
                if seen.contains(&value) {
                    continue;
                }
                // A crew that returns to what it saw before some unsent writes forgets them.
                let unsent = known.difference(&mainline).copied().filter(|&it| writes[it].key == key);
                let unsent = Vec::from_iter(unsent);
                let returns =
                    |&it: &usize| sides(&source, &writes, &writes[it].saw, &key).iter().eq([&value]);
                if let Some(first) = unsent.iter().rposition(returns) {
                    known.retain(|write| !unsent[first..].contains(write));
                    put_backs += 1;
                } else {
                    writes.push(Known { key, value, saw: known.clone() });
                    known.insert(writes.len() - 1);
                }
            }
        }
        mainline.extend(scenario.present(night).filter_map(|van| known.get(&van)).flatten());
        known.extend(scenario.present(night).map(|van| (van, mainline.clone())));
        for history in Model::new(&scenario, &source, night, None).histories(&Default::default()) {
            assert_eq!(history.mainline(), sides(&source, &writes, &mainline, history.key));
            conflicts += usize::from(history.mainline().len() > 1);
        }
    }
    (conflicts, put_backs)
}
