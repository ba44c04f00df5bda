//! Making, listing and deleting branches and tags.

use larch_history::BranchHead;
use larch_history::imports::Imports;
use larch_records::names;
use larch_store::{Batch, Session};

use super::revision::{find_commit, find_mainline};
use super::save_times::SaveTimes;
use super::stints::OpenStint;
use super::watch::passed;
use super::{Branch, HeadEdit, Lock, Replica, Snapshot, undo};
use crate::{Error, Result, tables};

crate::tables::own_tables!();

enum RefKind {
    Branch,
    Tag,
}

/// Keeps `head` under a name that the caller has chosen. It replaces any tag of that name.
pub(super) fn add_tag(batch: &mut Batch, name: &String, head: &BranchHead) {
    tables::TAGS.set(batch, name, head);
}

impl Replica {
    /// Makes a local branch at `revision`. Its commits stay here until it is merged into the default branch.
    pub fn create_branch(&self, name: &str, revision: &str) -> Result<Branch> {
        self.create_ref(RefKind::Branch, name, revision)?;
        self.branch(name)
    }

    /// Names the version at `revision`, and keeps it until the tag is deleted. Tags are local.
    pub fn tag(&self, name: &str, revision: &str) -> Result<Snapshot> {
        self.create_ref(RefKind::Tag, name, revision)
    }

    /// The names of this replica's branches, ascending.
    pub fn branches(&self) -> Result<Vec<String>> {
        let mut all = tables::BRANCHES.keys(&self.session()?)?;
        all.extend((!self.duties().merges).then(|| names::MAIN.into()));
        all.sort();
        Ok(all)
    }

    /// The names of this replica's tags, ascending.
    pub fn tags(&self) -> Result<Vec<String>> {
        tables::TAGS.keys(&self.session()?)
    }

    /// Deletes a local branch, and returns it as it stood. Its commits can still be merged by id
    /// for as long as changes are kept.
    pub fn delete_branch(&self, name: &str) -> Result<Snapshot> {
        if names::is_shared(name) {
            return Err(Error::Invalid(format!("{name} belongs to the fleet and cannot be deleted")));
        }
        match self.seal_and_delete(name) {
            Err(error) if error.is_full_disk() => {
                self.seal_branch_on_full_disk(&self.lock_branch(name)?, name)?;
                self.despite_full_disk(|| self.seal_and_delete(name))
            }
            deleted => deleted,
        }
    }

    fn seal_and_delete(&self, name: &str) -> Result<Snapshot> {
        let mut edit = HeadEdit::begin(self, name)?;
        let start = edit.head.clone();
        edit.seal("")?;
        edit.remove_head();
        SaveTimes::forget(&mut edit.batch, &name.into());
        super::open_saves::OpenSaves::forget(&mut edit.batch, &name.into());
        OpenStint::store(&edit.session, &mut edit.batch, &name.into(), None)?;
        Imports::of(&edit.session, name).end(&mut edit.batch)?;
        undo::forget_after_seal(&mut edit)?;
        edit.keep_passed(&start, None)?;
        edit.session.commit(std::mem::take(&mut edit.batch))?;
        Ok(Snapshot::new(edit.session, edit.head))
    }

    /// Deletes a tag.
    pub fn delete_tag(&self, name: &str) -> Result<()> {
        let (session, mut batch, name) = (self.session()?, Batch::default(), name.to_owned());
        let Some(tagged) = tables::TAGS.get(&session, &name)? else {
            return Err(Error::NotFound { kind: "tag", name });
        };
        passed::keep(&mut batch, &session, &name, vec![tagged.working]);
        tables::TAGS.remove(&mut batch, &name);
        Ok(session.commit(batch)?)
    }

    /// The version at `revision`, with its saves sealed if it is a branch.
    pub(super) fn sealed(&self, revision: &str) -> Result<Option<Snapshot>> {
        if !tables::BRANCHES.has(&self.session()?, &revision.into())? {
            return Ok(None);
        }
        self.branch(revision)?.update(|edit| edit.seal_all().map(drop)).map(Some)
    }

    fn is_an_id(&self, text: &str) -> Result<bool> {
        let session = self.session()?;
        Ok(find_commit(&session, text)?.is_some() || find_mainline(&session, text)?.is_some())
    }

    fn create_ref(&self, kind: RefKind, name: &str, revision: &str) -> Result<Snapshot> {
        names::check(name)?;
        if names::is_shared(name) {
            return Err(Error::Invalid(format!("{name} is reserved: main and crew/… belong to the fleet")));
        }
        if names::is_like_an_id(name) || (names::could_be_an_id(name) && self.is_an_id(name)?) {
            return Err(Error::Invalid(format!(
                "{name} reads as the id of a version, so it cannot be a name; give a name first, and then the revision"
            )));
        }
        let add = |session: &Session, batch: &mut Batch, head: &BranchHead| {
            let name = name.to_owned();
            if tables::BRANCHES.has(session, &name)? {
                return Err(Error::Exists { kind: "branch", name });
            } else if tables::TAGS.has(session, &name)? {
                return Err(Error::Exists { kind: "tag", name });
            }
            let head = BranchHead { moves: 0, ..head.clone() };
            match kind {
                RefKind::Branch => {
                    Imports::of(session, &name).start_from(batch, revision)?;
                    super::head_edit::add_branch(session, batch, &name, &head)?;
                }
                RefKind::Tag => add_tag(batch, &name, &head),
            }
            Ok(())
        };
        if tables::BRANCHES.has(&self.session()?, &revision.into())? {
            let mut edit = HeadEdit::begin_adopting(self, revision)?;
            edit.seal("")?;
            add(&edit.session, &mut edit.batch, &edit.head)?;
            return edit.finish();
        }
        let _commits = self.lock(Lock::Commits)?;
        let (source, mut batch) = (self.snapshot(revision)?, Batch::default());
        add(&source.session, &mut batch, &source.head)?;
        source.session.commit(batch)?;
        Ok(source)
    }
}
