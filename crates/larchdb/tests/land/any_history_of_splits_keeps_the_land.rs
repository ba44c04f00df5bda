//! Crews split, join, undo, revert and resolve in any order, and use the same keys again and again. Each parcel's value
//! lists its plots. Once no lineage is in conflict, each plot that the crews began with is in exactly one parcel.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;

use itertools::Itertools;
use larchdb::{Branch, Choice, Edit, LINEAGE_SUFFIX, Replica};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::support::*;

const PARCELS: [&str; 3] = ["abcd", "ef", "g"];

struct History {
    depot: Replica,
    /// The office, which works on `main`, and then the crews.
    branches: Vec<Branch>,
    commits: BTreeMap<String, String>,
    /// The steps that Larch has accepted.
    steps: Vec<String>,
}

impl History {
    fn new() -> History {
        let depot = in_memory(&larch_store::MemoryDisk::new());
        home(&depot).save(PARCELS.map(|plots| Edit::put(plots, plots))).unwrap();
        depot.integrate().unwrap();
        let crews = (1..4).map(|crew| depot.create_branch(&format!("crew-{crew}"), "main").unwrap());
        let branches = [home(&depot)].into_iter().chain(crews).collect();
        History { depot, branches, commits: BTreeMap::new(), steps: Vec::new() }
    }

    fn of(steps: impl IntoIterator<Item = impl AsRef<str>>) -> History {
        let mut history = History::new();
        steps.into_iter().for_each(|step| _ = history.take(step.as_ref()));
        history
    }

    /// Each key's sides. A star ends a key of lineage, and an absence is empty.
    fn keys(&self, who: usize) -> BTreeMap<String, Vec<String>> {
        let text = |bytes: larchdb::Bytes| String::from_utf8_lossy(&bytes).replace(LINEAGE_SUFFIX, "*");
        let all = states(&self.branches[who].snapshot().unwrap()).into_iter();
        all.map(|(key, sides)| {
            (text(key), sides.into_iter().map(|it| text(it.unwrap_or_default())).collect())
        })
        .collect()
    }

    fn disputed_lineages(&self, who: usize) -> Vec<(String, usize)> {
        let open = self.keys(who).into_iter().filter(|(key, sides)| key.ends_with('*') && sides.len() > 1);
        open.flat_map(|(key, sides)| (0..sides.len()).map(move |side| (key.clone(), side))).collect()
    }

    /// Takes a step such as `1 ab cd > X=a bcd`, in which a key with no value is named after its plots. Larch may refuse it.
    fn take(&mut self, step: &str) -> bool {
        let words = step.split_whitespace().collect_vec();
        let who: usize = words[0].parse().unwrap();
        let branch = &self.branches[who];
        let done = match words[1..] {
            ["commit", name] => {
                branch.commit("").map(|id| self.commits.extend(id.map(|id| (name.into(), id.short()))))
            }
            ["revert", name] if !self.commits.contains_key(name) => return false,
            ["revert", name] => branch.revert(&self.commits[name]).map(drop),
            ["undo"] => branch.undo().map(drop),
            ["send"] => self.branches[0].merge(branch.name()).map(drop),
            ["integrate"] => self.depot.integrate().map(drop),
            ["fetch"] => branch.merge("main").map(drop),
            ["resolve", key, side] => {
                let key = key.replace('*', LINEAGE_SUFFIX);
                branch.resolve((&key[..]..=&key[..]).into(), &Choice::Side(side.parse().unwrap())).map(drop)
            }
            _ => {
                let (old, new) = words[1..].split(|word| *word == ">").collect_tuple().unwrap();
                let new = new.iter().map(|entry| entry.split_once('=').unwrap_or((entry, entry)));
                let keys = self.keys(who);
                let had = old.iter().filter_map(|key| keys.get(*key)).flatten();
                if plots(had) != plots(new.clone().map(|(_, plots)| plots)) {
                    return false;
                }
                branch.supersede(old, new).map(drop)
            }
        };
        self.steps.extend(done.is_ok().then(|| step.trim().to_owned()));
        done.is_ok()
    }

    fn any_change(&self, who: usize, names: u64, random: &mut ChaCha8Rng) -> Option<String> {
        let (keys, count) = (self.keys(who), random.random_range(1..3));
        let parcels = keys.iter().filter(|(key, sides)| !key.ends_with('*') && sides.len() == 1);
        let old = parcels.choose_multiple(random, count);
        let land = plots(old.iter().flat_map(|(_, sides)| *sides));
        let kept = old.choose(random)?.0;
        let cut = if count == 1 || random.random_ratio(1, 4) {
            *[land.len() / 2, land.len() / 2, 1].choose(random)?
        } else {
            0
        };
        let pieces = [&land[cut..], &land[..cut]].into_iter().filter(|plots| !plots.is_empty());
        let mut new = pieces.enumerate().map(|(at, plots)| match random.random_range(0..names) {
            2 => format!("{plots}{who}={plots}"),
            3 if at == 0 => format!("{kept}={plots}"),
            _ => plots.into(),
        });
        Some(format!("{} > {}", old.iter().map(|(key, _)| key).join(" "), new.join(" ")))
    }

    fn random(seed: u64) -> History {
        let (mut history, random) = (History::new(), &mut ChaCha8Rng::seed_from_u64(seed));
        let (crews, mut who) = (2 + seed as usize % 2, 1);
        for number in 0..random.random_range(6..36) {
            if random.random_ratio(1, 3) {
                who = random.random_range(1..=crews);
            }
            let steps = match random.random_range(0..[20, 30][seed as usize / 6 % 2]) {
                0..8 => history.any_change(who, 2 + seed % 3, random),
                8..11 => Some(format!("commit c{number}")),
                11..14 => Some("undo".into()),
                14..16 => history.commits.keys().choose(random).map(|name| format!("revert {name}")),
                16 | 20..23 => Some(format!("commit c{number}; send; fetch")),
                17 => Some(format!("commit c{number}; send; integrate; fetch")),
                _ => history
                    .disputed_lineages(who)
                    .choose(random)
                    .map(|(key, side)| format!("resolve {key} {side}")),
            };
            for step in steps.iter().flat_map(|steps| steps.split("; ")) {
                history.take(&format!("{who} {step}"));
            }
        }
        history
    }

    /// The office merges all work, and resolves the lineages blindly. Says what is then wrong with the land.
    fn fault(mut self, seed: u64) -> Option<String> {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        for step in ["1 send", "2 send", "3 send", "0 integrate"] {
            assert!(self.take(step), "{step}: {:?}", self.steps);
        }
        for _ in 0..100 {
            let mut open = self.disputed_lineages(0);
            open.shuffle(random);
            if !open.iter().any(|(key, side)| self.take(&format!("0 resolve {key} {side}"))) {
                break;
            }
            self.depot.integrate().unwrap();
        }
        let parcels = self.keys(0).into_iter().filter(|(key, _)| !key.ends_with('*')).collect_vec();
        let (settled, disputed): (Vec<_>, Vec<_>) =
            parcels.iter().map(|it| &it.1).partition(|it| it.len() == 1);
        let (all, settled) = (plots(PARCELS), plots(settled.into_iter().flatten()));
        // The office can save a side under another key, so it may keep any number of them.
        let mut choices = disputed.into_iter().flatten().unique().powerset();
        let fault = if !self.disputed_lineages(0).is_empty() {
            "stuck"
        } else if choices.any(|kept| plots(kept.into_iter().chain([&settled])) == all) {
            return None;
        } else if settled.chars().all_unique() {
            "lost"
        } else {
            "doubled"
        };
        Some(format!("{fault}: {} gives {parcels:?}", self.steps.join("; ")))
    }
}

fn plots(values: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    values.into_iter().flat_map(|value| value.as_ref().chars().collect_vec()).sorted().collect()
}

/// The fault of the seed's history, with every step left out that it does not need.
fn shortest_fault(seed: u64) -> Option<String> {
    let history = History::random(seed);
    let mut steps = history.steps.clone();
    let mut fault = history.fault(seed)?;
    for count in [3, 1, 2, 1] {
        for at in (0..steps.len()).rev() {
            let fewer = steps.iter().take(at).chain(steps.iter().skip(at + count)).cloned().collect_vec();
            if let Some(found) = (seed..seed + 3).find_map(|seed| History::of(&fewer).fault(seed)) {
                (steps, fault) = (fewer, found);
            }
        }
    }
    Some(format!("seed {seed}, {fault}"))
}

#[test]
fn histories_that_once_lost_or_doubled_land() {
    let histories = [
        // A rival has cut the same piece, by a way that no lineage leads back along.
        "1 abcd > a bcd; 1 bcd > b cd; 1 cd ef > cdef; 1 commit c; 1 undo; 1 undo; 2 ef > e f; 2 abcd > b acd; 2 acd > X=a cd",
        // The loser's later changes would fit the winner's pieces.
        "1 ef g > efg; 1 commit c; 1 undo; 1 ef > e f; 1 e f > ef; 1 ef > e f; 2 ef > e f",
        "1 ef > f e; 1 f g > fg; 2 g ef > fg e; 2 fg > g f",
        "2 g ef > fg e; 3 g ef > efg; 3 efg > fg e; 2 fg e > efg",
        // A commit has no write of a key that it deletes and makes again, or the reverse.
        "3 g ef > efg; 3 efg > fg e; 3 fg > g f; 2 g ef > efg; 2 abcd > bcd a; 2 a efg > aefg",
        "1 g ef > fg e; 1 abcd e > abcde; 1 send; 2 ef > f e; 2 fetch; 2 e > X=e",
        // Another commit holds the pieces of a reverted one.
        "2 abcd > cd ab; 2 ab > b a; 2 commit c; 2 undo; 2 revert c",
        "1 abcd > abcd=cd ab; 1 ef abcd > cdef; 1 commit c; 1 undo; 1 revert c",
        "2 g ef > efg; 2 commit c; 2 send; 3 g ef > efg; 3 fetch; 3 revert c; 2 abcd efg > abcdefg",
        "1 abcd g > bcdg a; 1 a bcdg > abcdg; 1 send; 2 g > g; 2 fetch; 2 resolve g* 0; 2 g > g; 2 commit c; 2 undo; 2 revert c",
        // A record changes, and its lineage has nothing new to tell.
        "2 g ef > efg; 2 commit c; 2 revert c; 2 g ef > efg; 2 send; 1 fetch; 2 undo; 1 efg > fg e",
        "3 abcd > cd ab; 3 ef > f e; 3 send; 2 ef > f e; 2 abcd e > abcde; 2 send; 2 fetch; 3 fetch; 3 resolve abcd* 1; 2 resolve ef* 1",
        "3 g ef > efg; 3 abcd > bcd a; 3 send; 2 abcd g > abcdg; 3 a efg > aefg; 2 fetch; 2 resolve abcd* 1; 2 commit c; 2 resolve g* 1; 2 revert c",
        "1 abcd > ab cd; 1 ab cd > a bcd; 1 send; 2 fetch; 2 a bcd > abcd; 2 abcd > ab cd; 1 a bcd > abcd; 1 abcd > ab cd; 1 ab cd > abcd",
        // Two children have one key.
        "1 ef > e=f e",
        // Only a lineage that stays in dispute leads back to the winner.
        "1 abcd g > abcdg; 1 abcdg ef > abcdefg; 1 abcdefg > defg abc; 2 g ef > efg; 1 abc defg > abcdefg; 2 abcd efg > bcdefg a; 2 a bcdefg > abcdefg; 2 abcdefg > abcdefg; 1 undo; 1 abc > bc a; 1 a > a",
    ];
    let faults = histories
        .iter()
        .filter_map(|steps| (0..8).find_map(|seed| History::of(steps.split(';')).fault(seed)));
    assert_eq!(faults.collect_vec(), [""; 0]);
}

#[test]
fn random_histories_end_with_each_plot_in_one_parcel() {
    let setting = |name, usual| std::env::var(name).map_or(usual, |number| number.parse().unwrap());
    let seeds = setting("FIRST_SEED", 0)..setting("END_SEED", 150);
    assert_eq!(seeds.filter_map(shortest_fault).inspect(|fault| eprintln!("{fault}")).count(), 0);
}
