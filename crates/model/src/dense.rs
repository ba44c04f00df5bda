//! Histories in which few machines copy disks, take work back and write it off, all on one key.
//!
//! Nearly every rare fault has needed several of those at once, which [`invent`](crate::invent) seldom draws.

use itertools::Itertools;
use larch_workload::Random;

use crate::Theme::{self, *};
use crate::fleet::TWIN;
use crate::history::{History, Start};

/// Steps that go together, with their weight and the theme that they need. `V` is a van or its copy, `W` another van,
/// `O` an original, `D` and `E` are depots, `M` is any machine, `K` the key, `X` a value and `N` a number.
const PHRASES: &[(usize, Option<Theme>, &str)] = &[
    (5, None, "V set K X"),
    (6, None, "V set K X; V commit"),
    (3, None, "D set K X"),
    (1, None, "M keep K N"),
    (3, None, "V send D; V load D"),
    (2, None, "V set K X; V send D; V load D"),
    (1, None, "V sync D"),
    (1, None, "V send D"),
    (1, None, "D integrate; V load D"),
    (4, Some(Revert), "V revert N"),
    (2, Some(Revert), "V revert N; V set K X"),
    (2, Some(Revert), "D revert N"),
    (2, Some(Revert), "V send D; D revert N"),
    (3, Some(Undo), "V undo"),
    (3, Some(Snapshots), "O set K X; O mirror; O set K X"),
    (3, Some(Snapshots), "O set K X; O commit; O set K X; O mirror; O+ set K X"),
    (2, Some(Snapshots), "O set K X; O commit; O set K X; O mirror; O+ set K X; O send D; D revert N"),
    (1, Some(Snapshots), "V set K X; V snapshot; V set K X; V send D; V restore"),
    (1, Some(Twins), "O set K X; O twin"),
    (2, Some(WriteOffs), "V set K X; V send E; E write-off"),
    (1, Some(WriteOffs), "V revert N; V send E; E write-off"),
    (1, Some(WriteOffs), "V send D; V load D; V set K X; V send E; E write-off; W load E; W set K X"),
    (2, Some(WriteOffs), "V set K X; V send D; V load D; V set K X; V send E; E write-off; E keep K N"),
    (1, Some(WriteOffs), "E revert N"),
    (1, Some(WriteOffs), "E set K X"),
    (2, Some(Joins), "M pick N"),
    (1, Some(Joins), "M import K X"),
    (2, Some(Branches), "V/t set K X; V merge t"),
    (1, Some(Branches), "O/t set K X; O merge t; O mirror; O undo"),
    (1, Some(Branches), "V fork; V/t set K X"),
    (1, Some(Branches), "V merge t"),
    (2, Some(Crews), "W send V; V adopt W"),
];

/// The dense history of this seed, made of some of `themes`, and of all that are `required`.
pub fn invent_dense(seed: u64, themes: &[Theme], required: &[Theme]) -> History {
    let random = &mut Random::new(seed);
    let in_ten = |theme| match theme {
        Revert => 9,
        Snapshots => 7,
        WriteOffs | Nesting => 5,
        Fields | Undo => 4,
        _ => 2,
    };
    let drawn = Theme::all().iter().filter(|it| random.below(10) < in_ten(**it) && themes.contains(it));
    let themes = drawn.chain(required).copied().collect_vec();
    let (start, values) = match (themes.contains(&Fields), themes.contains(&Nesting)) {
        (false, _) => (Start::Letters, &["A", "B", "-", "C"][..random.pick(&[3, 3, 4])]),
        (true, false) => {
            (Start::Fields, &["A..", "B..", ".y.", "-", ".x.", "T"][..random.pick(&[3, 4, 5, 6])])
        }
        (true, true) => (Start::Fields, &[".~~", ".y.", "Axp", "-", "B.."][..random.pick(&[3, 4, 5])]),
    };
    let key = random.pick(&["k", "k", "j"]);
    let originals = &["v1", "v2"][..random.pick(&[1, 2])];
    let depots = &["d1", "d1", "d2"][..random.pick(&[1, 3])];
    let phrases = PHRASES.iter().filter(|(_, theme, _)| theme.is_none_or(|it| themes.contains(&it)));
    let phrases = phrases.flat_map(|&(weight, _, text)| std::iter::repeat_n(text, weight)).collect_vec();

    let (mut vans, mut steps) = (originals.iter().map(|it| it.to_string()).collect_vec(), Vec::new());
    for _ in 0..random.pick(&[10, 15, 20, 25]) {
        let (phrase, original) = (random.pick(&phrases), random.pick(originals));
        let (van, depot) = (vans[random.below(vans.len() as u64) as usize].clone(), random.pick(depots));
        let other_depot = random.pick(&["d2", "d3"]);
        for step in phrase.split("; ") {
            let mut words = step.split(' ').map(|word| match word {
                "V" | "V/t" => word.replace('V', &van),
                "W" => if van.starts_with("v1") { "v2" } else { "v1" }.into(),
                "O" | "O+" | "O/t" => word.replace('O', original),
                "D" => depot.into(),
                "E" => other_depot.into(),
                "M" => random.pick(&[&van[..], depot]).into(),
                "K" => key.into(),
                "X" => random.pick(values).into(),
                "N" => random.pick(&["0", "0", "0", "1", "1", "2", "3"]).into(),
                word => word.into(),
            });
            steps.push(words.join(" ").parse().expect("the phrase is well formed"));
        }
        // A copy that takes no more steps is first heard from at the end.
        let copy = format!("{original}{TWIN}");
        if phrase.starts_with('O') && !vans.contains(&copy) && random.below(2) == 0 {
            vans.push(copy);
        }
    }
    History { start, steps }
}
