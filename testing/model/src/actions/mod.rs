//! Every kind of step. To add one, write its function and give it a line in [`ACTIONS`].

mod branches;
mod carrying;
mod files;
mod membership;
mod refusals;
mod scene;
mod taking_back;
mod upkeep;
mod writing;

pub use scene::{Scene, known_key};
pub use upkeep::undo_all_merges;
pub use writing::import_row;

use crate::Theme;
use crate::fleet::TWIN;
use crate::notebook::KEYS;
use crate::violation::Checked;

pub struct Action {
    /// Where it is done.
    pub place: Slot,
    pub verb: &'static str,
    pub words: &'static [Slot],
    /// How often it is drawn, relative to the others.
    pub weight: usize,
    /// It is drawn in histories that have one of these, or in all if there are none.
    pub themes: &'static [Theme],
    /// Gives the command, tells the notebook what the crew meant by it, and says whether it did anything.
    pub run: fn(&mut Scene) -> Checked<bool>,
}

/// A kind of word in a step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Slot {
    Van,
    Depot,
    Machine,
    /// A machine's default branch, or its local branch `t`.
    Branch,
    /// What a branch can merge on its own machine: `t`, `main`, or `home` for the default branch.
    Source,
    Key,
    Value,
    Number,
    Switch,
}

#[rustfmt::skip]
pub const ACTIONS: &[Action] = {
    use Slot::*;
    use Theme::*;
    const fn action(
        place: Slot, verb: &'static str, words: &'static [Slot], weight: usize, themes: &'static [Theme],
        run: fn(&mut Scene) -> Checked<bool>,
    ) -> Action {
        Action { place, verb, words, weight, themes, run }
    }
    &[
        action(Branch,  "put",       &[Key, Value],  4,  &[Puts],            writing::put),
        action(Branch,  "set",       &[Key, Value],  11, &[],                writing::set),
        action(Branch,  "save",      &[Value, Value], 4, &[Pairs],           writing::save_both),
        action(Branch,  "keep",      &[Key, Number], 2,  &[],                writing::keep),
        action(Branch,  "import",    &[Key, Value],  3,  &[Joins],           writing::import),
        action(Branch,  "pick",      &[Number],      2,  &[Joins],           writing::pick),
        action(Branch,  "export",    &[],            2,  &[Files],           files::export),
        action(Branch,  "tabulate",  &[],            2,  &[Files],           files::tabulate),
        action(Branch,  "reimport",  &[Key, Value],  8,  &[Files],           files::reimport),
        action(Branch,  "commit",    &[],            3,  &[],                writing::commit),
        action(Branch,  "undo",      &[],            5,  &[Undo],            taking_back::undo),
        action(Branch,  "revert",    &[Number],      4,  &[Revert],          taking_back::revert),
        action(Branch,  "stray",     &[Number],      1,  &[Revert],          taking_back::stray),
        action(Machine, "fork",      &[],            1,  &[Branches],        branches::fork),
        action(Branch,  "merge",     &[Source],      5,  &[Branches],        branches::merge),
        action(Branch,  "adopt",     &[Van],         3,  &[Crews],           branches::adopt),
        action(Machine, "sync",      &[Depot],       3,  &[],                carrying::sync),
        action(Van,     "meet",      &[Van],         1,  &[],                carrying::sync),
        action(Machine, "send",      &[Machine],     3,  &[],                carrying::send),
        action(Van,     "get",       &[Machine],     2,  &[],                carrying::get),
        action(Van,     "load",      &[Depot],       2,  &[],                carrying::load),
        action(Van,     "hear",      &[Depot],       7,  &[Serving],         carrying::hear),
        action(Depot,   "integrate", &[],            1,  &[],                upkeep::integrate),
        action(Depot,   "fields",    &[Switch],      2,  &[Switches],        upkeep::fields),
        action(Depot,   "write-off", &[],            1,  &[WriteOffs],       upkeep::write_off),
        action(Machine, "collect",   &[],            2,  &[Collections],     upkeep::collect),
        action(Machine, "backup",    &[],            2,  &[Backups],         upkeep::backup),
        action(Machine, "image",     &[],            2,  &[Images],          upkeep::image),
        action(Machine, "snapshot",  &[],            3,  &[Snapshots],       upkeep::snapshot),
        action(Machine, "mirror",    &[],            1,  &[Snapshots],       upkeep::mirror),
        action(Machine, "restore",   &[],            3,  &[Backups, Images, Snapshots], upkeep::restore),
        action(Machine, "twin",      &[],            1,  &[Twins],           upkeep::twin),
        action(Machine, "rekey",     &[Depot],       2,  &[Keys],            membership::rekey),
        action(Depot,   "rotate",    &[],            1,  &[Keys],            membership::rotate),
        action(Depot,   "revoke",    &[Machine],     2,  &[Recovery],        membership::revoke),
        action(Depot,   "recover",   &[],            2,  &[Recovery],        membership::recover),
    ]
};

impl Action {
    pub fn called(verb: &str) -> Option<&'static Action> {
        ACTIONS.iter().find(|action| action.verb == verb)
    }
}

impl Slot {
    pub fn accepts(self, word: &str) -> bool {
        let is_named = |word: &str, initial| matches!(word.trim_end_matches(TWIN).as_bytes(), [first, b'1'..=b'9'] if *first == initial);
        match self {
            Slot::Van => is_named(word, b'v'),
            Slot::Depot => is_named(word, b'd'),
            Slot::Machine => is_named(word, b'v') || is_named(word, b'd'),
            Slot::Branch => Slot::Machine.accepts(word.strip_suffix("/t").unwrap_or(word)),
            Slot::Source => ["t", "main", "home"].contains(&word),
            Slot::Key => KEYS.contains(&word),
            Slot::Value => word.bytes().all(|it| it.is_ascii_alphabetic() || b"-._~".contains(&it)),
            Slot::Number => word.parse::<usize>().is_ok(),
            Slot::Switch => ["on", "off"].contains(&word),
        }
    }
}
