//! What the crew of one branch has done and been shown.

use std::collections::BTreeMap;

use larchdb::{Bytes, CommitId, MainlineId, Origin};

use crate::oracle::{Commits, Deed, Intent, Sight, Stint};
use crate::{Sides, Value};

pub const KEYS: [&str; 2] = ["j", "k"];

/// What a version holds for each of [`KEYS`].
pub type Contents = BTreeMap<&'static str, Sides>;
/// By the name of the branch.
pub type Notebooks = BTreeMap<String, Notebook>;

#[derive(Clone)]
pub struct Notebook {
    /// The branch beneath its saves.
    pub origin: Origin,
    pub sight: Sight,
    pub sealed: Contents,
    /// What it was at the first of those saves, if it has followed mainline since.
    pub start: Option<Start>,
    /// Whether the replica merged by field when it was last read.
    pub merges_fields: bool,
    saves: Contents,
    pub stint: Stint,
    /// Whether those saves were found on a copy that can tell what it is, and so must be sealed as joins.
    pub is_copied: bool,
    /// What imports have changed since the last commit.
    pub imported: Vec<Deed>,
    /// The local commits whose merge a commit of this branch has called undone.
    pub unmerged: Commits,
    /// Deeds that cannot be folded with the saves, and are sealed after them.
    pub errand: Vec<Deed>,
    /// Deeds that the command has put in commits of their own, oldest first.
    pub committed: Vec<(CommitId, Vec<Deed>)>,
    /// The commit that followed a depot's revert, to cancel what its target had taken back.
    pub cancelling: Option<(CommitId, Vec<Deed>)>,
    /// Whether the last step laid a row's edit over other work. Its commit then merges by field, whatever the fleet does.
    pub imports_fields: bool,
    /// So does the commit of that step's edits which other work had made too.
    pub agreeing: Option<CommitId>,
    /// The keys that an undo has taken back to an earlier save of a commit, since the last seal.
    pub uncovered: BTreeMap<&'static str, Uncovered>,
    /// What `undo` would take back, as far as the crew can be sure. The newest is last.
    pub moves: Vec<Move>,
    /// The commits that were sealed on this branch, on this disk or on one that it was copied from.
    pub made: Commits,
    /// Those that merges have brought it there, unless they were undone.
    pub brought: Commits,
    /// The crew's last export. It lies on the machine's disk, so it is copied and lost with that.
    pub file: Option<File>,
    /// How the branch spelt each key's value under its saves.
    pub sealed_texts: BTreeMap<&'static str, Option<Bytes>>,
}

#[derive(Clone)]
pub struct Start {
    pub mainline: MainlineId,
    pub sight: Sight,
    pub sealed: Contents,
}

#[derive(Clone)]
pub struct Uncovered {
    pub commit: CommitId,
    pub value: Sides,
    /// False if the value may also be a later save's, or from before the commit.
    pub is_sure: bool,
}

pub type Rows = BTreeMap<&'static str, Value>;

#[derive(Clone)]
pub struct File {
    pub is_table: bool,
    /// Of the rows that were exported.
    pub stamps: BTreeMap<&'static str, String>,
    /// As it was exported, or last imported.
    pub saved: Rows,
    pub rows: Rows,
    pub exported: Rows,
}

/// What a save did to one key.
#[derive(Clone)]
pub struct Changed {
    pub key: &'static str,
    pub before: Sides,
    pub after: Sides,
}

#[derive(Clone)]
pub enum Move {
    Save {
        changes: Vec<Changed>,
        /// The commit in which it joined provisional values, and their keys.
        restated: Option<(CommitId, Vec<&'static str>)>,
        seal: Seal,
        /// If the save was an import of the file: what had been saved of it before.
        file_had: Option<Rows>,
    },
    Merge {
        brought: Commits,
        /// Those of them that this machine did not hold for mainline until then.
        shared: Commits,
        /// Those that no machine did.
        offered: Commits,
    },
}

#[derive(Clone, Copy, PartialEq)]
pub enum Seal {
    NotYet,
    /// With no commit, if the saves came to nothing.
    Done(Option<CommitId>),
}

impl Notebook {
    pub fn new(origin: Origin, sight: Sight, sealed: Contents, merges_fields: bool) -> Notebook {
        Notebook {
            origin,
            sight,
            sealed,
            start: None,
            merges_fields,
            saves: BTreeMap::new(),
            errand: Vec::new(),
            committed: Vec::new(),
            cancelling: None,
            imports_fields: false,
            agreeing: None,
            stint: Stint::default(),
            is_copied: false,
            imported: Vec::new(),
            unmerged: Commits::new(),
            uncovered: BTreeMap::new(),
            moves: Vec::new(),
            made: Commits::new(),
            brought: Commits::new(),
            file: None,
            sealed_texts: BTreeMap::new(),
        }
    }

    pub fn shows(&self, key: &str) -> &Sides {
        self.saves.get(key).unwrap_or(&self.sealed[key])
    }

    /// The keys that have been saved since the last commit, even if they are back where they began.
    pub fn saved_keys(&self) -> impl Iterator<Item = &'static str> {
        self.saves.keys().copied()
    }

    pub fn contents(&self) -> Contents {
        KEYS.map(|key| (key, self.shows(key).clone())).into()
    }

    pub fn save(&mut self, key: &'static str, written: Sides) {
        let before = self.shows(key).clone();
        self.stint.save(key.as_bytes(), &self.sealed[key], &before, &written);
        if self.saves.insert(key, written).is_some() {
            self.uncovered.entry(key).and_modify(|it| it.is_sure = false);
        }
    }
    /// A save that `undo` can take back.
    pub fn save_as_move(&mut self, changes: Vec<Changed>) {
        if !changes.is_empty() {
            changes.iter().for_each(|change| self.save(change.key, change.after.clone()));
            self.moves.push(Move::Save { changes, restated: None, seal: Seal::NotYet, file_had: None });
        }
    }

    /// The same for an import of the file, of which `rows` had been saved before.
    pub fn save_import(&mut self, key: &'static str, after: Sides, rows: Rows) {
        self.save_as_move(vec![Changed { key, before: self.shows(key).clone(), after }]);
        if let Some(Move::Save { file_had, .. }) = self.moves.last_mut() {
            *file_had = Some(rows);
        }
    }

    /// Once an import is undone, all its edits are unsaved again, even those that the branch had already.
    pub fn forget_last_move(&mut self) {
        if let (Some(Move::Save { file_had: Some(rows), .. }), Some(file)) =
            (self.moves.pop(), &mut self.file)
        {
            file.saved = rows;
        }
    }

    pub fn replace_file(&mut self, file: File) {
        for step in &mut self.moves {
            if let Move::Save { file_had, .. } = step {
                *file_had = None;
            }
        }
        self.file = Some(file);
    }

    /// Ends the saves so far, and gives what they come to.
    pub fn seal(&mut self, commit: Option<CommitId>) -> Vec<Deed> {
        for step in &mut self.moves {
            if let Move::Save { seal: seal @ Seal::NotYet, .. } = step {
                *seal = Seal::Done(commit);
            }
        }
        self.sealed_texts.clear();
        let intent = if std::mem::take(&mut self.is_copied) { Intent::Join } else { Intent::Put };
        let changes =
            std::mem::take(&mut self.saves).into_iter().filter(|(key, saved)| *saved != self.sealed[key]);
        let deed = |(key, written): (&'static str, Sides)| Deed {
            key: key.into(),
            intent: intent.clone(),
            shown: self.sealed[key].clone(),
            written,
        };
        changes.map(deed).collect()
    }

    /// The replica is in another place than before, and so can tell that it is a copy.
    pub fn notice_copy(&mut self) {
        self.is_copied = self.stint.is_open();
        self.stint.is_copied = self.is_copied;
        if self.is_copied {
            self.moves.clear();
        }
    }
}
