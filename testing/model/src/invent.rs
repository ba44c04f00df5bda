//! The history that a seed stands for.

use clap::ValueEnum;
use itertools::Itertools;
use larch_workload::Random;

use crate::actions::{ACTIONS, Slot};
use crate::fleet::{DEPOTS, TWIN, VANS};
use crate::history::{History, Start, Step};

/// A family of steps. Each history has only some, so that those meet each other more often.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Theme {
    /// Plain puts that may meet a conflict.
    Puts,
    /// Local branches, and merges with them.
    Branches,
    /// Merging another crew's branch.
    Crews,
    /// Undo.
    Undo,
    /// Revert.
    Revert,
    /// Imported rows and cherry-picks.
    Joins,
    /// Records that merge by field.
    Fields,
    /// An object inside those records that is removed and made again.
    Nesting,
    /// Saves of both keys at once.
    Pairs,
    /// Switching merging by field on and off.
    Switches,
    /// Collections that keep as little as they may.
    Collections,
    /// Backups that are restored.
    Backups,
    /// Raw copies that are restored.
    Images,
    /// Raw copies that are used beside the original.
    Twins,
    /// Writing off commits that a depot waits for.
    WriteOffs,
    /// Exports that are edited and imported later.
    Files,
    /// Keys that are replaced.
    Keys,
    /// Revocations, and rulings with the recovery key.
    Recovery,
    /// Snapshots of a whole disk, which are restored or used beside the original.
    Snapshots,
    /// Mainline reaches a van that has saves, and does not seal them.
    Serving,
}

impl Theme {
    /// Every theme.
    pub fn all() -> &'static [Theme] {
        Theme::value_variants()
    }
}

/// Lower seeds have that theme only if it is required, and so stand for the histories that the journal cites them for.
const FIRST_SERVING_SEED: u64 = 111_000_000;

/// Sequences that chance alone would seldom put together. Their steps are spread among the others, in order.
/// `V` and `W` are vans, `D` and `E` depots, `K` is a key, each `X` is some value, and every `Y` is the same one.
const MOTIFS: &[(&[Theme], &str)] = &[
    (&[], "V set K X; D set K X; V sync D; V keep K 0; D keep K 1; V load D; V set K X"),
    (
        &[Theme::Undo],
        "V set K Y; V sync D; V set K X; V commit; V set K X; V commit; V set K Y; V commit; V undo; V undo",
    ),
    (&[Theme::Undo], "D set K Y; V set K Y; V send D; V undo; V set K X; V load D; V set K X"),
    (&[Theme::Revert], "V set K Y; W set K Y; W sync D; V sync D; V revert 0; V set K X; V set K X"),
    (&[Theme::Revert], "V set K X; V commit; V set K X; V sync D; V revert 1; V sync D; V revert 0"),
    (
        &[Theme::Revert, Theme::Joins],
        "V set K X; W set K X; D set K X; W sync D; V sync D; V revert 0; V pick 0",
    ),
    (&[Theme::Revert, Theme::Branches], "V/t set K Y; V/t commit; V set K Y; V stray 0"),
    (&[Theme::Fields], "V set K -; V sync D; V set K X; V commit; V set K X; V send D; V set K -; V get D"),
    (&[Theme::WriteOffs], "E set K X; V load E; V set K X; V send D; D write-off"),
    (
        &[Theme::WriteOffs],
        "W set K X; W sync E; V load E; V set K X; V send D; D write-off; V load D; V merge main",
    ),
    (
        &[Theme::WriteOffs],
        "V set K X; V sync E; V set K X; V send D; D write-off; V load D; V merge main; V set K X",
    ),
    (&[Theme::Files], "V export; D set K X; V sync D; V reimport K X; V reimport K X"),
    (&[Theme::Files], "V tabulate; V reimport K X; V sync D; D set K X; V sync D; V reimport K X"),
    (&[Theme::Keys], "V set K X; V send W; W adopt V; V rekey D; W sync D"),
    (&[Theme::Recovery], "V set K X; D revoke E; E revoke D; V sync E; D recover; V sync D"),
    (&[Theme::Pairs, Theme::Undo], "V save X X; V commit; V set K X; V undo; V undo"),
    (
        &[Theme::Pairs, Theme::Undo, Theme::Revert],
        "V set j Y; V set k Y; W save Y Y; W sync D; V sync D; V revert 0; V save X X; V undo",
    ),
    (&[Theme::Nesting, Theme::Fields], "V set K .~~; V sync D; V set K .y.; V send D; W load D; W set K ..q"),
    (
        &[Theme::Branches, Theme::Undo, Theme::Images],
        "V/t set K X; V merge t; V image; V undo; V sync D; V restore",
    ),
    (&[Theme::Branches, Theme::Undo, Theme::Twins], "V/t set K X; V merge t; V twin; V undo; V+ send D"),
    (&[Theme::Crews], "W set K X; W send V; V adopt W"),
    (&[Theme::Branches], "V/t set K X; V merge t"),
    (&[Theme::Backups], "V backup; V set K X; V sync D; V restore"),
    (&[Theme::Backups], "D backup; D set K X; V sync D; D restore"),
    (&[Theme::Images], "V set K X; V image; V set K X; V sync D; V restore"),
    (&[Theme::Twins], "V set K X; V twin; V+ set K X"),
    (&[Theme::Undo, Theme::Backups], "V set K X; V backup; V undo; V send W; V restore; W send V; V undo"),
    (&[Theme::Undo, Theme::Twins], "V set K X; V commit; V twin; V+ undo; V+ set K X; V+ send V; V undo"),
    (
        &[Theme::Revert, Theme::Fields],
        "D set K -; D integrate; D set K X; V sync D; V revert 1; V set K X; D set K T; D integrate; V load D",
    ),
    (&[Theme::Snapshots], "V set K Y; V sync D; V set K X; V snapshot; V set K Y; V sync D; V restore"),
    (
        &[Theme::Snapshots],
        "V set K Y; V commit; V set K X; V mirror; V commit; V set K Y; V+ sync D; D set K X",
    ),
    (&[Theme::Snapshots], "V set K Y; V commit; V set K X; V commit; V set K Y; V mirror; V set K X"),
    (
        &[Theme::Snapshots, Theme::Undo],
        "V set K X; V mirror; V undo; V+ send D; W load D; W set K X; V sync E",
    ),
    (&[Theme::Snapshots, Theme::Revert], "V set K X; V mirror; V sync D; D revert 0; V+ set K X"),
    (
        &[Theme::Snapshots, Theme::Branches, Theme::Undo],
        "V/t set K X; V/t commit; V/t set K X; V merge t; V mirror; V undo; V sync D; V merge t",
    ),
    (
        &[Theme::Snapshots, Theme::Branches, Theme::Undo],
        "V/t set K X; V merge t; V mirror; V undo; V+ set K X",
    ),
    (&[Theme::Files], "V set K Y; V sync D; V export; V reimport K X; V set K Y; D set K X"),
    (&[Theme::Serving], "V set j X; D set k X; D integrate; V hear D; V set K X"),
    (&[Theme::Serving], "V set k Y; V send D; V set j X; V hear D; V set K X; V set K Y"),
    (
        &[Theme::Serving],
        "D set K Y; V sync D; V set K X; D set K X; D integrate; D set K Y; D integrate; V hear D",
    ),
    (
        &[Theme::Serving, Theme::Undo],
        "V set k X; V commit; V set j X; D set k X; D integrate; V hear D; V undo; V undo",
    ),
    (
        &[Theme::Serving, Theme::Snapshots],
        "V set j X; D set k X; D integrate; V hear D; V mirror; V set j X; V+ set K X",
    ),
    (
        &[Theme::Serving, Theme::Images],
        "V set k X; D set j X; D integrate; V hear D; V image; V set K X; V restore",
    ),
];

/// The words that one history draws from.
struct Cast {
    vans: Vec<String>,
    depots: Vec<String>,
    has_branches: bool,
    keys: &'static [&'static str],
    values: Vec<&'static str>,
}

/// The history of this seed, made of the basic steps, of some of `themes`, and of all that are `required`.
pub fn invent(seed: u64, themes: &[Theme], required: &[Theme]) -> History {
    let random = &mut Random::new(seed);
    let in_twenty = random.pick(&[4, 7, 7, 12]);
    let drawn = Theme::all().iter().filter(|it| **it != Theme::Serving || seed >= FIRST_SERVING_SEED);
    let themes = drawn.filter(|it| random.below(20) < in_twenty && themes.contains(it)).collect_vec();
    let has = |theme| themes.contains(&&theme) || required.contains(&theme);
    let start = match (has(Theme::Fields), has(Theme::Switches)) {
        // Whole values are compared byte for byte, and the model's files have one spelling.
        (true, false) if !has(Theme::Files) && seed % 2 == 1 => Start::Spellings,
        (true, _) => Start::Fields,
        (false, true) => Start::Records,
        (false, false) => Start::Letters,
    };
    let mut cast = Cast::new(random, start, has(Theme::Branches));
    if has(Theme::Nesting) && start != Start::Letters {
        cast.values.extend([".~~", ".~~", ".y."]);
    }
    if has(Theme::Serving) {
        cast.keys = &["k", "j"];
    }
    if has(Theme::WriteOffs) && cast.depots.len() == 1 {
        cast.depots.push(DEPOTS[1].into());
    }
    let actions =
        ACTIONS.iter().filter(|it| it.themes.is_empty() || it.themes.iter().any(|theme| has(*theme)));
    let actions = actions.flat_map(|action| std::iter::repeat_n(action, action.weight)).collect_vec();

    let steps = (0..random.pick(&[8, 14, 20, 30, 45])).map(|_| {
        let action = random.pick(&actions);
        let place = cast.draw(random, action.place, "");
        let words = action.words.iter().map(|slot| cast.draw(random, *slot, &place)).collect();
        if action.verb == "twin" && !place.ends_with(TWIN) {
            let peers = if cast.vans.contains(&place) { &mut cast.vans } else { &mut cast.depots };
            peers.push(format!("{place}{TWIN}"));
        }
        Step { place, action, words }
    });
    let mut steps = steps.collect_vec();
    for (_, motif) in MOTIFS.iter().filter(|(themes, _)| themes.iter().copied().all(has)) {
        if random.below(3) == 0 {
            cast.weave(random, motif, &mut steps);
        }
    }
    History { start, steps }
}

impl Cast {
    fn new(random: &mut Random, start: Start, has_branches: bool) -> Cast {
        let names = |all: &[&str], count: usize| all[..count].iter().map(|it| it.to_string()).collect();
        // There are few values, so that keys keep returning to earlier ones.
        let mut values = match start {
            Start::Letters => ["A", "B", "C", "D"][..random.pick(&[2, 3, 3, 4])].to_vec(),
            _ => ["A..", "B..", ".x.", ".y.", "..q", "C..", "Axp", "..p", "Byp", ".._", "T"]
                [..random.pick(&[4, 5, 6, 8, 10, 11])]
                .to_vec(),
        };
        values.extend((random.below(3) > 0).then_some("-"));
        Cast {
            vans: names(&VANS, random.pick(&[1, 2, 2, 2, 3, 4])),
            depots: names(&DEPOTS, random.pick(&[1, 1, 2, 2, 3])),
            has_branches,
            keys: random.pick(&[&["k"][..], &["k"], &["j"], &["k", "j"], &["k", "j"]]),
            values,
        }
    }

    fn weave(&self, random: &mut Random, motif: &str, steps: &mut Vec<Step>) {
        let [van, depot, key] = [Slot::Van, Slot::Depot, Slot::Key].map(|slot| self.draw(random, slot, ""));
        let others = [self.draw(random, Slot::Van, &van), self.draw(random, Slot::Depot, &depot)];
        let same = self.draw(random, Slot::Value, "");
        let parts =
            [("V", &van), ("W", &others[0]), ("D", &depot), ("E", &others[1]), ("K", &key), ("Y", &same)];
        let mut position = random.below(steps.len() as u64) as usize;
        for text in motif.split(';') {
            let text = parts.iter().fold(text.to_owned(), |text, (letter, word)| text.replace(letter, word));
            let word =
                |word: &str| if word == "X" { self.draw(random, Slot::Value, "") } else { word.into() };
            let text = text.split(' ').map(word).join(" ");
            steps.insert(position, text.parse().expect("the motif is well formed"));
            position = steps.len().min(position + random.pick(&[1, 1, 1, 2, 4]));
        }
    }

    /// A word for the slot, other than `place` if there is another.
    fn draw(&self, random: &mut Random, slot: Slot, place: &str) -> String {
        let (vans, depots) = (self.vans.iter().cloned(), self.depots.iter().cloned());
        let spell = |words: &[&str]| words.iter().map(|it| it.to_string()).collect_vec();
        let mut choices = match slot {
            Slot::Van => vans.collect(),
            Slot::Depot => depots.collect(),
            Slot::Machine | Slot::Branch => vans.clone().chain(vans).chain(depots).collect(),
            Slot::Source => spell(if place.contains('/') { &["main", "home"] } else { &["t"] }),
            Slot::Key => spell(self.keys),
            Slot::Value => spell(&self.values),
            Slot::Number => spell(&["0", "0", "1", "1", "2", "3"]),
            Slot::Switch => spell(&["on", "off"]),
        };
        if choices.iter().any(|it| it != place) {
            choices.retain(|it| it != place);
        }
        let word = choices.swap_remove(random.below(choices.len() as u64) as usize);
        if slot == Slot::Branch && self.has_branches && random.below(3) == 0 { word + "/t" } else { word }
    }
}
