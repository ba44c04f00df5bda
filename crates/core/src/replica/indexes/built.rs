//! An index's entries, and the versions that they cover.
//!
//! A version is *covered* if each of its records has an entry. A record that an edit takes out of its entry's box gets one
//! more, a *stray*. None is ever removed, so a version that is covered stays so, and any other is searched by its
//! differences from one that is.

use std::path::Path;

use bytes::Bytes;
use larch_history::BranchHead;
use larch_index::{Run, RunWriter, Subject, survey};
use larch_store::Session;
use larch_tree::{Coverage, Difference, Edit, Hash, Tree};
use serde::{Deserialize, Serialize};

use super::scan::Scan;
use super::{Progress, Wanted};
use crate::tables::Stored;
use crate::{Result, Snapshot};

/// A stray takes about 20 bytes, so these add a third of a byte to each key before the index is built again.
const KEYS_PER_STRAY: u64 = 64;
const LEAST_STRAYS: u64 = 4096;
/// A run of strays is merged with the one before, unless that is so many times as large. A search reads every run.
const RUN_GROWTH: u64 = 8;

#[derive(Clone, Serialize, Deserialize)]
pub struct Built {
    pub(super) subject: Subject,
    pub(super) keys: Coverage,
    /// That of the scan, and then strays, oldest first.
    pub(super) runs: Vec<Run>,
    /// How many strays and mainlines it may gather.
    allowance: u64,
    /// The contents of the newest mainline that it covers.
    #[serde(skip)]
    mainline: Tree,
    /// The same for the default branch, and the hash of the contents of the mainline that this rested on.
    #[serde(skip)]
    branch: Tree,
    under_branch: Hash,
    /// Its keys are the hashes of the contents of all the mainlines that it covers.
    #[serde(skip)]
    mainlines: Tree,
}

impl Stored for Built {
    fn trees(&mut self) -> Vec<&mut Tree> {
        let own = [&mut self.mainline, &mut self.branch, &mut self.mainlines];
        own.into_iter().chain(self.runs.iter_mut().flat_map(Run::trees)).collect()
    }
}

impl Built {
    /// Scans `version`, which is the second of the `newest` mainline and default branch.
    pub(super) fn of(
        Wanted { subject, keys }: &Wanted,
        version: &Snapshot,
        newest: &[BranchHead; 2],
        spill_dir: &Path,
        progress: Progress,
    ) -> Result<Built> {
        let (session, contents) = (version.nodes(), version.version().contents);
        let (nodes, mut writer) = (session.scanning(), RunWriter::new(session, spill_dir));
        let scan = Scan::of(&nodes, contents, keys)?;
        survey(subject, &scan, scan.sample(), &mut writer, progress)?;
        let mut built = Built {
            subject: subject.clone(),
            keys: keys.clone(),
            runs: vec![writer.finish(|| progress(0))?],
            allowance: u64::MAX,
            mainline: contents,
            branch: contents,
            under_branch: newest[1].mainline.version.contents.hash(),
            mainlines: Tree::EMPTY,
        };
        built = built.clone().following(session, newest, spill_dir, progress)?.unwrap_or(built);
        built.note_mainline(session, built.mainline)?;
        built.allowance = built.strays() + scan.count() / KEYS_PER_STRAY + LEAST_STRAYS;
        Ok(built)
    }

    pub(super) fn bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.bytes).sum()
    }

    fn strays(&self) -> u64 {
        self.mainlines.len() + self.runs.iter().skip(1).map(|run| run.entries).sum::<u64>()
    }

    pub(super) fn has_too_many_strays(&self) -> bool {
        self.strays() > self.allowance
    }

    /// With more new strays than this, a scan is the better way to catch up.
    pub(super) fn most_at_once(&self) -> u64 {
        self.allowance.saturating_mul(8)
    }

    pub(super) fn is_at(&self, [mainline, branch]: &[BranchHead; 2]) -> bool {
        [self.mainline, self.branch] == [mainline, branch].map(|head| head.working.contents)
    }

    pub(super) fn covers(&self, session: &Session, contents: Tree) -> Result<bool> {
        Ok([self.mainline, self.branch].contains(&contents)
            || self.mainlines.get_unloaded(session, &contents.hash().0)?.is_some())
    }

    /// A covered version that is near `head`, and that `session` or `head` holds.
    pub(super) fn base_for(&self, session: &Session, head: &BranchHead) -> Result<Tree> {
        let (contents, mainline) = (head.working.contents, head.mainline.version.contents);
        let gap = |tree: Tree| tree.len().abs_diff(contents.len());
        Ok(if self.covers(session, contents)? {
            contents
        } else if mainline.hash() == self.under_branch {
            self.branch
        } else if self.covers(session, mainline)? {
            mainline
        } else if 2 * gap(self.branch) < gap(self.mainline) {
            // A large import has gone from the branch into mainline.
            self.branch
        } else {
            self.mainline
        })
    }

    pub(super) fn note_mainline(&mut self, session: &Session, contents: Tree) -> Result<()> {
        let hash = Bytes::copy_from_slice(&contents.hash().0);
        (self.mainline, self.mainlines) =
            (contents, self.mainlines.apply(session, [Ok(Edit::put(hash, ""))])?);
        Ok(())
    }

    /// The same, covering the newest mainline and default branch too, unless that takes too many strays.
    pub(super) fn following(
        mut self,
        session: &Session,
        [mainline, branch]: &[BranchHead; 2],
        spill_dir: &Path,
        progress: Progress,
    ) -> Result<Option<Built>> {
        let mut writer = RunWriter::new(session, spill_dir);
        for head in [mainline, branch] {
            let (base, contents) = (self.base_for(session, head)?, head.working.contents);
            for difference in self.keys.ranges().flat_map(|range| base.diff(session, contents, range)) {
                let Difference { key, old, new } = difference?;
                if let Some(rect) = self.subject.stray(old.as_deref(), new.as_deref()) {
                    writer.add_key(key, rect)?;
                }
                if writer.entries() > self.most_at_once() {
                    return Ok(None);
                }
                progress(0)?;
            }
            if std::ptr::eq(head, mainline) {
                self.note_mainline(session, contents)?;
            }
        }
        (self.branch, self.under_branch) = (branch.working.contents, branch.mainline.version.contents.hash());
        self.add_strays(writer, progress)?;
        Ok(Some(self))
    }

    pub(super) fn add_strays(&mut self, mut writer: RunWriter, progress: Progress) -> Result<()> {
        if writer.entries() > 0 {
            while let [_, .., last] = self.runs[..]
                && last.entries < RUN_GROWTH * writer.entries()
            {
                writer.add_run(&last)?;
                self.runs.pop();
            }
            self.runs.push(writer.finish(|| progress(0))?);
        }
        Ok(())
    }
}
