//! What a file showed when it left the replica, or when it last came back.
//!
//! A baseline is a version, with overrides for some keys. It starts as the exported version and costs nothing.
//! Each collection moves it on to the branch's present version, and puts the old values of the keys that differ
//! among the overrides. So it never keeps a whole old version.

use std::cmp::Reverse;
use std::ops::Bound;

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::Format;
use larch_store::{Batch, Session};
use larch_tree::{Edit, Hash, KeyRange, Tree};
use serde::{Deserialize, Serialize};

use super::ExportOptions;
use crate::encoding::digest;
use crate::history::{Stored, tables};
use crate::replica::{HeadEdit, Replica, commit_if_any};
use crate::streams::join;
use crate::tables::BASELINES;
use crate::{Error, Result};

/// Of exports, and as many again of imports.
const MOST_BASELINES: usize = 1000;
/// All baselines together keep the old values of one key in so many, or of `LEAST_ALLOWANCE` keys if that is more.
const KEYS_PER_OVERRIDE: u64 = 64;
const LEAST_ALLOWANCE: u64 = 250_000;
/// The override for a key that the file did not have.
const ABSENT: &[u8] = b"\0\xfflarch: absent\xff\0";

#[derive(Clone, Serialize, Deserialize)]
pub struct Baseline {
    /// Later ones have higher numbers.
    pub number: u64,
    /// The file's name, which is only a hint, since files are renamed.
    pub name: Option<String>,
    /// The branch whose imports it applies to, or all of them.
    branch: Option<String>,
    range: (Bound<Bytes>, Bound<Bytes>),
    /// How many keys were exported.
    pub keys: u64,
    /// They were written as JSON Lines rows, which no program turns into a table or a map.
    pub is_dump: bool,
    /// Equal for baselines that were made from one version.
    pub shown: Hash,
    pub import: Option<Returned>,
    /// Too much has changed for the old values to be kept.
    pub is_lost: bool,
    #[serde(skip)]
    version: Tree,
    #[serde(skip)]
    overrides: Tree,
}

/// The import that made a baseline, by laying a file's edits over another.
#[derive(Clone, Serialize, Deserialize)]
pub struct Returned {
    /// What that other one had `shown`.
    pub parent: Hash,
    move_number: u64,
}

impl Stored for Baseline {
    fn trees(&mut self) -> Vec<&mut Tree> {
        vec![&mut self.version, &mut self.overrides]
    }
}

impl Baseline {
    pub fn of_export(version: Tree, keys: u64, branch: Option<String>, options: ExportOptions) -> Baseline {
        Baseline {
            number: 0,
            name: options.name,
            branch,
            range: (options.range.start, options.range.end),
            keys,
            is_dump: options.format == Format::JsonLines,
            shown: version.hash(),
            import: None,
            is_lost: false,
            version,
            overrides: Tree::default(),
        }
    }

    /// This baseline as it stands for a file that `edit` is about to save.
    pub fn returned(&self, edit: &HeadEdit, branch: &str, name: Option<String>) -> Baseline {
        let import = Some(Returned { parent: self.shown, move_number: edit.head.moves });
        let shown = digest("larch baseline", &(self.shown, branch, edit.head.moves));
        Baseline { name, branch: Some(branch.into()), shown, import, ..self.clone() }
    }

    /// Those that apply to imports into `branch`, newest first.
    pub fn all_for(session: &Session, branch: &str) -> Result<Vec<Baseline>> {
        let all = newest_first(session)?.into_iter().map(|(_, baseline)| baseline);
        Ok(all.filter(|baseline| baseline.branch.as_ref().is_none_or(|own| own == branch)).collect())
    }

    pub fn range(&self) -> KeyRange {
        KeyRange { start: self.range.0.clone(), end: self.range.1.clone() }
    }

    /// Makes it show `version`, for a file that is to be taken as new.
    pub fn catch_up(&mut self, version: Tree) {
        (self.version, self.overrides) = (version, Tree::default());
    }

    /// The value that the file had for a key in its range.
    pub fn get(&self, session: &Session, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(match self.overrides.get(session, key)? {
            Some(value) => Some(value).filter(|value| value != ABSENT),
            None => self.version.get(session, key)?,
        })
    }

    /// This baseline for a file that has `sorted` in place of what the version has.
    pub fn with(
        self,
        session: &Session,
        sorted: impl Iterator<Item = larch_tree::Result<Edit>>,
    ) -> Result<Baseline> {
        let overrides = sorted.map_ok(|Edit { key, value }| Edit::put(key, value.unwrap_or(ABSENT.into())));
        Ok(Baseline { overrides: self.overrides.apply(session, overrides)?, ..self })
    }

    /// The keys of `range` that the file had and `contents` lacks, in order.
    pub fn keys_gone_from<'a>(
        &'a self,
        session: &'a Session,
        contents: Tree,
        range: KeyRange,
    ) -> impl Iterator<Item = Result<Bytes>> + 'a {
        let changed = self.version.diff(session, contents, range.clone()).map_ok(|it| it.key);
        let overridden = self.overrides.range(session, range).map_ok(|(key, _)| key);
        let is_gone = move |key: &Bytes| -> Result<bool> {
            let is_absent = self.range().contains(key) && contents.get_unloaded(session, key)?.is_none();
            Ok(is_absent && self.get(session, key)?.is_some())
        };
        join(changed, overridden, Ord::cmp)
            .map(move |pair| {
                let key = pair?.into_left();
                Ok(is_gone(&key)?.then_some(key))
            })
            .flatten_ok()
    }

    /// For an import that changed nothing, and so is no move. Undoing the move before it may take its edits away.
    pub fn after_last_move(mut self) -> Baseline {
        self.import.iter_mut().for_each(|import| import.move_number = import.move_number.wrapping_sub(1));
        self
    }

    /// Stores it as the newest, in place of any that is just the same.
    pub fn store(mut self, session: &Session, batch: &mut Batch) -> Result<()> {
        let all = newest_first(session)?;
        self.number = all.first().map_or(0, |(_, newest)| newest.number + 1);
        let same_kind = all.iter().filter(|(_, other)| other.import.is_some() == self.import.is_some());
        same_kind.skip(MOST_BASELINES - 1).for_each(|(id, _)| BASELINES.remove(batch, id));
        let id = digest(
            "larch baseline id",
            &(&self.name, &self.branch, &self.range, self.is_dump, self.shown, self.overrides.hash()),
        );
        BASELINES.set(batch, &id, &self);
        Ok(())
    }

    /// The same baseline, resting on `version`. It is lost if that takes more than `allowance` overrides.
    fn moved_to(self, session: &Session, version: Tree, allowance: u64) -> Result<Baseline> {
        let differences = self.version.diff(session, version, self.range()).map(|difference| {
            let larch_tree::Difference { key, old, .. } = difference?;
            Ok(self.overrides.get_unloaded(session, &key)?.is_none().then_some(Edit { key, value: old }))
        });
        let room = allowance.saturating_sub(self.overrides.len()) as usize + 1;
        let moved = self.clone().with(session, differences.filter_map(|edit| edit.transpose()).take(room))?;
        Ok(match moved.overrides.len() > allowance {
            true => Baseline { is_lost: true, version: Tree::default(), overrides: Tree::default(), ..self },
            false => Baseline { version, ..moved },
        })
    }
}

fn newest_first(session: &Session) -> Result<Vec<(Hash, Baseline)>> {
    let mut all: Vec<_> = BASELINES.all(session).try_collect()?;
    all.sort_by_key(|(_, baseline)| Reverse(baseline.number));
    Ok(all)
}

/// Once an import is undone, the same file brings its edits again.
pub fn forget_move(session: &Session, batch: &mut Batch, branch: &str, number: u64) -> Result<()> {
    for (id, baseline) in newest_first(session)? {
        if baseline.branch.as_deref() == Some(branch)
            && baseline.import.is_some_and(|it| it.move_number == number)
        {
            BASELINES.remove(batch, &id);
        }
    }
    Ok(())
}

/// Moves every baseline on to its branch's present version, so that a collection can free the older ones.
pub fn trim(replica: &Replica) -> Result<()> {
    let (session, mut batch, mut kept) = (replica.session()?, Batch::default(), 0);
    for (id, baseline) in newest_first(&session)?.into_iter().filter(|(_, baseline)| !baseline.is_lost) {
        let branch = baseline.branch.clone().unwrap_or_else(|| replica.default_branch().into());
        let Some(head) = tables::BRANCHES.get(&session, &branch)? else {
            BASELINES.remove(&mut batch, &id);
            continue;
        };
        let (version, before) = (head.working.contents, baseline.version);
        let allowance = (version.len() / KEYS_PER_OVERRIDE).max(LEAST_ALLOWANCE).saturating_sub(kept);
        let moved = baseline.moved_to(&session, version, allowance)?;
        kept += moved.overrides.len();
        if moved.version != before {
            BASELINES.expect_unchanged(&mut batch, &session, &id)?;
            BASELINES.set(&mut batch, &id, &moved);
        }
    }
    match commit_if_any(&session, batch) {
        // An export or an undo came between, and the next collection will try again.
        Err(Error::Store(larch_store::Error::Changed { .. })) => Ok(()),
        done => done,
    }
}
