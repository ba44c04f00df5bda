//! Settles which value an inserted one is coded against.

use bytes::Bytes;

use super::predictor::{Predictor, Topic, context, contexts};
use super::sightings::Sightings;
use crate::sites::{Action, Site};

/// How many more runs of eight bytes than the usual reference another must share with the value.
const LEAST_GAIN: usize = 12;
/// Longer values are not compared.
const LONGEST_COMPARED: usize = 4096;

/// Besides the `usual` neighbour, the value may be like one that the edit before or after this one
/// deletes or replaces: a lot that is split, for example.
pub fn code<'a>(
    predictor: &mut Predictor,
    usual: &'a Bytes,
    sites: &'a [Site],
    index: usize,
    value: &[u8],
) -> &'a Bytes {
    let site = &sites[index];
    let beside = |other: Option<&'a Site>, key: &Option<Bytes>| {
        other.filter(|other| !other.action.adds_key() && Some(&other.key) == key.as_ref())
    };
    let before = sites[..index].iter().rev().take(4).find(|other| !other.action.adds_key());
    let after = sites[index..].iter().take(4).find(|other| !other.action.adds_key());
    let others = [beside(before, &site.below), beside(after, &site.above)];
    if others.iter().all(Option::is_none) {
        return usual;
    }
    let [before, after] = others.map(|other| other.map_or(usual, |other| &other.value));
    let candidates = [usual, before, after];
    let best = match predictor.is_reading() || value.len() > LONGEST_COMPARED {
        true => 0,
        false => {
            let runs = runs_of(value);
            let shared = |at: usize| hashes(candidates[at]).filter(|&hash| runs.get(hash) > 0).count();
            (0..3).rev().max_by_key(|&at| shared(at) + if at == 0 { LEAST_GAIN } else { 0 }).unwrap_or(0)
        }
    };
    let [before, after] =
        others.map(|other| other.map_or(0, |other| 1 + u8::from(other.action == Action::Delete)));
    let found = predictor.symbol(Topic::Reference.given(0u8, contexts![context!(before, after)]), 3, best);
    candidates[found]
}

fn hashes(value: &[u8]) -> impl Iterator<Item = u64> {
    value.array_windows().take(LONGEST_COMPARED).map(|&run| context!(0u8, u64::from_le_bytes(run)))
}

fn runs_of(value: &[u8]) -> Sightings {
    let mut runs = Sightings::new((value.len() + 1).ilog2() + 3);
    hashes(value).for_each(|hash| _ = runs.exchange(hash, 1));
    runs
}
