//! The steps of a history of files, and those that a seed stands for.

use larch_workload::Random;
use larchdb::files::{Format, IfStale};

use super::desk::Lot;

/// Two districts, `a` and `b`, and then some lots that are not there at first.
pub(super) const LOTS: [Lot; 17] =
    ["a0", "a1", "a2", "a3", "a4", "a5", "a6", "b0", "b1", "b2", "b3", "b4", "b5", "b6", "a9", "b9", "c9"];
pub(super) const FIRST_LOTS: &[Lot] = LOTS.split_at(14).0;

/// One step. Machines are numbered from the depot, which is 0.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub enum Errand {
    /// A crew sets a field of some lots, or with no value deletes them.
    Set {
        at: usize,
        lots: &'static [Lot],
        field: usize,
        value: Option<char>,
        is_listed: bool,
    },
    Sync {
        van: usize,
    },
    Commit {
        at: usize,
    },
    Collect {
        at: usize,
    },
    /// Exports that never come back, or that failed to replace their file.
    Dump {
        at: usize,
        format: Format,
        name: &'static str,
        times: usize,
    },
    Export {
        at: usize,
        desk: usize,
        prefix: &'static str,
        name: &'static str,
    },
    /// A second clerk takes a copy, or the first saves it under another name.
    Copy {
        from: usize,
        to: usize,
        name: &'static str,
    },
    Edit {
        desk: usize,
        edit: Edit,
    },
    /// On the machine that exported it, unless another is named.
    Import {
        at: Option<usize>,
        desk: usize,
        replaces: bool,
        answer: Answer,
        manner: Manner,
    },
}

/// What a clerk does to a file.
#[derive(Clone, Debug)]
pub enum Edit {
    /// Adds the rows if the file lacks them.
    Type {
        lots: &'static [Lot],
        field: usize,
        value: char,
    },
    Remove {
        lot: Lot,
    },
    /// Puts the rows back as they were exported.
    TakeBack {
        lots: &'static [Lot],
    },
    DropColumn {
        field: usize,
    },
}

/// The advice that a clerk follows, if a refusal gives it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    GiveUp,
    KeepNewer,
    KeepMine,
    Overwrite,
}

impl Answer {
    pub(super) fn choice(self, refusal: Option<&str>) -> Option<IfStale> {
        let (option, choice) = match self {
            Answer::GiveUp => return None,
            Answer::KeepNewer => ("--keep-newer", IfStale::Merge),
            Answer::KeepMine => ("--keep-mine", IfStale::KeepMine),
            Answer::Overwrite => ("--overwrite", IfStale::Overwrite),
        };
        refusal?.contains(option).then_some(choice)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Manner {
    Plain,
    /// As a commit of its own.
    Committed,
    /// It is imported and undone, and then imported.
    UndoneFirst,
    /// It is tried on a local branch, which is deleted and made again.
    OnRemadeBranch,
}

/// The history of this seed. There are few lots and values, so that clerks and crews keep meeting.
pub fn errands(seed: u64) -> Vec<Errand> {
    let random = &mut Random::new(seed);
    let few: [&'static [Lot]; 10] =
        [0..1, 0..1, 0..1, 1..2, 7..8, 0..3, 0..12, 14..15, 15..16, 16..17].map(|it| &LOTS[it]);
    let lots = [(); 3].map(|()| random.pick(&few));
    let (machines, desks) = (random.pick(&[1, 2, 3, 3]), random.pick(&[1, 2, 3]));
    let names = random.pick(&[["work.csv"; 2], ["work.csv", "other.csv"]]);
    let length = random.pick(&[8, 14, 24, 40]);
    let mut draw = |kind: Option<u64>| {
        let [at, other] = [(); 2].map(|()| random.below(machines) as usize);
        let [desk, to] = [(); 2].map(|()| random.below(desks) as usize);
        let (lots, field, name) = (random.pick(&lots), random.below(2) as usize, random.pick(&names));
        let value = random.pick(&['A', 'B', 'B', 'C']);
        match kind.unwrap_or_else(|| random.below(32)) {
            0..3 => Errand::Export { at, desk, prefix: random.pick(&["", "", "a", "b"]), name },
            3..8 => {
                let value = (lots.len() > 3 || random.below(5) > 0).then_some(value);
                Errand::Set { at, lots, field, value, is_listed: random.below(3) == 0 }
            }
            8..12 if machines > 1 => Errand::Sync { van: 1 + random.below(machines - 1) as usize },
            8..13 => Errand::Commit { at },
            13 => Errand::Collect { at },
            14 => {
                let (format, times) = (
                    random.pick(&[Format::Csv, Format::JsonLines]),
                    if random.below(30) == 0 { 65 } else { 1 },
                );
                Errand::Dump { at, format, name, times }
            }
            15 | 16 => Errand::Copy { from: desk, to, name },
            17..22 => Errand::Edit { desk, edit: Edit::Type { lots, field, value } },
            22 => Errand::Edit { desk, edit: Edit::Remove { lot: lots[0] } },
            23 => Errand::Edit { desk, edit: Edit::TakeBack { lots } },
            24 if random.below(2) == 0 => Errand::Edit { desk, edit: Edit::DropColumn { field } },
            _ => Errand::Import {
                at: (random.below(3) == 0).then_some(other),
                desk,
                replaces: random.below(2) == 0,
                answer: random.pick(&[
                    Answer::GiveUp,
                    Answer::KeepNewer,
                    Answer::KeepMine,
                    Answer::Overwrite,
                ]),
                manner: random.pick(&[
                    Manner::Plain,
                    Manner::Plain,
                    Manner::Committed,
                    Manner::Committed,
                    Manner::UndoneFirst,
                    Manner::OnRemadeBranch,
                ]),
            },
        }
    };
    (0..length).map(|step| draw((step == 0).then_some(0))).collect()
}
