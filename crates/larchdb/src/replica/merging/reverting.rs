//! Reverting work that is chosen by its author, its dates and its keys.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_tree::{KeyRange, Tree};

use crate::history::superseded::{Succession, parent_of};
use crate::history::{CommitId, HeldCommit, Mark, Purpose, Summary, Work};
use crate::replica::{Branch, HeadEdit, Snapshot, current, superseding, undo};
use crate::{Error, Result};

/// Which writes [`Branch::revert_some`] withdraws. It needs a commit or an author.
#[derive(Clone, Debug)]
pub struct Reverting {
    /// Only those of this commit.
    pub commit: Option<String>,
    /// Only those of this member.
    pub author: Option<String>,
    /// Only of commits whose last save was at this time or later, in Unix seconds by the author's clock.
    pub since: Option<u64>,
    /// Only of commits whose last save was before this time.
    pub until: Option<u64>,
    /// Only to these keys.
    pub range: KeyRange,
    /// Count them, and change nothing.
    pub dry_run: bool,
}

impl Default for Reverting {
    fn default() -> Reverting {
        Reverting {
            commit: None,
            author: None,
            since: None,
            until: None,
            range: KeyRange::ALL,
            dry_run: false,
        }
    }
}

/// What [`Branch::revert_some`] did, or would do.
#[derive(Clone, Debug)]
pub struct Reverted {
    /// The commits that lose writes, oldest first.
    pub commits: Vec<CommitId>,
    /// How many keys those writes are to.
    pub keys: u64,
    /// The branch afterwards.
    pub branch: Snapshot,
}

impl Reverting {
    fn selects(&self, Summary { author, time, .. }: &Summary) -> bool {
        self.author.as_ref().is_none_or(|name| name == author)
            && self.since.is_none_or(|since| *time >= since)
            && self.until.is_none_or(|until| *time < until)
    }

    /// The commit, if it asks for just what [`Branch::revert`] does.
    pub fn whole_commit(&self) -> Option<&str> {
        let Reverting { commit, author: None, since: None, until: None, range, dry_run: false } = self else {
            return None;
        };
        commit.as_deref().filter(|_| *range == KeyRange::ALL)
    }
}

impl Branch {
    /// [`revert`](Branch::revert) for part of a commit, or for many commits of one author. It makes one commit.
    /// Writes that have been taken back already are skipped, and if that leaves none it is refused.
    ///
    /// ```
    /// use larchdb::{KeyRange, Reverting};
    ///
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// # let main = replica.branch("main")?;
    /// main.put("north/1", "ocean")?;
    /// main.put("south/1", "orchard")?;
    /// main.commit("Survey")?;
    /// let (author, range) = (Some("depot-1".into()), KeyRange::prefix(b"north/"));
    /// let reverted = main.revert_some(&Reverting { author, range, ..Reverting::default() })?;
    /// assert_eq!((reverted.keys, reverted.branch.len()), (1, 1));
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn revert_some(&self, which: &Reverting) -> Result<Reverted> {
        if which.commit.is_none() && which.author.is_none() {
            return Err(Error::Invalid("name a commit or an author to revert".into()));
        }
        let only = which.commit.as_ref().map(|it| self.replica.show(it)).transpose()?.map(|it| it.entry.id);
        let mut edit = self.begin()?;
        // A serving van lets its branch lag behind mainline for a moment.
        if edit.is_home() {
            edit.follow(current(&edit.session)?.mainline, &[])?;
        }
        edit.seal("")?;
        let (marks, commits, work, splits) = edit.choose_to_revert(which, only)?;
        if which.dry_run {
            drop(edit);
            return Ok(Reverted { commits, keys: marks.len(), branch: self.snapshot()? });
        }
        edit.commit_withdrawal(Purpose::RevertsSome(work).into(), marks)?;
        superseding::record_revert(&mut edit, &splits)?;
        undo::forget_after_seal(&mut edit)?;
        Ok(Reverted { commits, keys: marks.len(), branch: self.integrated(edit.finish()?)? })
    }
}

impl HeadEdit<'_> {
    fn choose_to_revert(
        &self,
        which: &Reverting,
        only: Option<CommitId>,
    ) -> Result<(Tree, Vec<CommitId>, Work, Vec<Succession>)> {
        let prefix = only.map_or(Vec::new(), CommitId::to_bytes);
        let merged = self.head.mainline.ledger.commits(&self.session, &prefix);
        let mut ids: BTreeSet<_> =
            merged.filter_map_ok(|(id, it)| which.selects(&it).then_some(id)).try_collect()?;
        ids.extend(self.pending()?.into_iter().filter(|id| only.is_none_or(|only| only == *id)));
        let found = ids.into_iter().map(|id| self.retained(id));
        let targets: Vec<HeldCommit> =
            found.filter_ok(|it| which.selects(&it.commit.summary)).try_collect()?;
        let (marks, _) = self.draft().withdrawing_all(&targets, which.range.clone())?;
        let (mut commits, mut lineages) = (BTreeSet::<CommitId>::new(), Vec::new());
        for entry in marks.range(&self.session, KeyRange::ALL) {
            let (key, mark) = entry?;
            let mark = Mark::read(&mark);
            commits.extend(mark.targets());
            lineages.extend(parent_of(&key).is_some().then_some((key, mark)));
        }
        let splitting = BTreeSet::from_iter(lineages.iter().flat_map(|(_, mark)| mark.targets()).copied());
        let lineages = Mark::add(&self.session, Tree::EMPTY, lineages)?;
        let changes =
            Vec::from_iter(targets.iter().filter(|it| splitting.contains(&it.id)).map(|it| it.change));
        let splits = superseding::withdrawn_by(self, &changes, lineages)?;
        let Some((held, &first)) = targets.first().zip(commits.first()) else {
            return Err(Error::Invalid(match targets.is_empty() {
                true => format!("no such commit is on {}; `larch log --author NAME` lists them", self.name),
                false => {
                    "those commits have no write in that range, or it has been taken back already".into()
                }
            }));
        };
        let work = Work { author: held.author().into(), first: first.into(), commits: commits.len() as u64 };
        Ok((marks, Vec::from_iter(commits), work, splits))
    }
}
