//! Saving to a branch.

use std::fmt;

use bytes::Bytes;
use itertools::EitherOrBoth;
use larch_history::{CommitId, Version};
use larch_records::names;
use larch_records::streams::join;
use larch_store::Session;
use larch_tree::{Edit, KeyRange, Tree};

use super::group::Save;
use super::guard::Terms;
use super::room::Need;
use super::{Caller, HeadEdit, Interface, Replica, Snapshot};
use crate::{Error, Result, tables};

/// A save of this size takes a few milliseconds.
const MOST_EDITS_AT_ONCE: usize = 16;
const MOST_BYTES_AT_ONCE: usize = 256 << 10;

/// A branch that this replica may write. Every method that changes it is one atomic save, is durable
/// when it returns, and gives back the branch as that save left it.
///
/// Small saves that threads make at the same moment share their work. The version that each gets back holds its own
/// writes, and may hold the others' writes to other keys. A save with a guard gets a version of its own.
#[derive(Clone)]
pub struct Branch {
    #[doc(hidden)]
    pub replica: Replica,
    pub(super) name: String,
    pub(super) terms: Terms,
}

impl fmt::Debug for Branch {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "Branch({} of {})", self.name, self.replica.name())
    }
}

impl Replica {
    /// The branch called `name`, for writing. A van may not write `main` or another crew's branch.
    pub fn branch(&self, name: &str) -> Result<Branch> {
        names::check_owner(&self.0.identity.certificate, name)?;
        if !tables::BRANCHES.has(&self.session()?, &name.into())? {
            return Err(Error::NotFound { kind: "branch", name: name.into() });
        }
        let terms = Terms::of(Caller::local(self, Interface::Library));
        Ok(Branch { replica: self.clone(), name: name.into(), terms })
    }
}

impl Branch {
    /// The branch's name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The branch as it stands.
    pub fn snapshot(&self) -> Result<Snapshot> {
        self.replica.snapshot(&self.name)
    }

    /// Sets one key. A key in conflict needs [`resolving`](Branch::resolving), here and in every other write.
    pub fn put(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<Snapshot> {
        let value = Some(Bytes::copy_from_slice(value.as_ref()));
        self.save([Edit { key: Bytes::copy_from_slice(key.as_ref()), value }])
    }

    /// Deletes one key, if it is there.
    pub fn delete(&self, key: impl AsRef<[u8]>) -> Result<Snapshot> {
        self.save([Edit { key: Bytes::copy_from_slice(key.as_ref()), value: None }])
    }

    /// Applies edits in any order. The last edit of a key wins.
    ///
    /// ```
    /// use larchdb::Edit;
    ///
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// # let main = replica.branch("main")?;
    /// let saved = main.save([Edit::put("b", "1"), Edit::put("a", "2"), Edit::delete("b")])?;
    /// assert_eq!(saved.len(), 1);
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn save(&self, edits: impl IntoIterator<Item = Edit>) -> Result<Snapshot> {
        let save = |sorted| self.replica.0.saves.save(Save { branch: self.clone(), sorted });
        self.replica.room().save(last_of_each_key(edits), save)
    }

    /// [`save`](Branch::save), if it is small and need wait for nothing but the disk. Otherwise this gives `None`, and saves
    /// nothing. It is for callers that must not block for long, and that would hand the save to another thread.
    pub fn save_at_once(&self, edits: &[Edit]) -> Option<Result<Snapshot>> {
        let (room, need) = (self.replica.room(), Need::of(edits));
        let bytes = edits.iter().flat_map(|edit| &edit.value).map(Bytes::len).sum::<usize>();
        (edits.len() <= MOST_EDITS_AT_ONCE && bytes <= MOST_BYTES_AT_ONCE && room.is_ample_for(need))
            .then_some(())?;
        // The log's locks cannot be tried, and a process that is suspended keeps them.
        self.replica.store().is_open_elsewhere().ok().filter(|is_open| !is_open)?;
        let _room = room.set_aside(need.least);
        self.replica
            .0
            .saves
            .save_at_once(Save { branch: self.clone(), sorted: last_of_each_key(edits.to_vec()) })
    }

    /// Applies a stream of edits whose keys ascend strictly, in bounded memory. Any error saves nothing.
    pub fn import(&self, sorted: impl IntoIterator<Item = larch_tree::Result<Edit>>) -> Result<Snapshot> {
        self.replica.room().save_stream(sorted.into_iter(), |sorted| self.update(|edit| edit.write(sorted)))
    }

    /// Makes the branch hold exactly the values in `sorted`. That writes every key in conflict.
    pub fn replace(&self, sorted: impl IntoIterator<Item = larch_tree::Result<Edit>>) -> Result<Snapshot> {
        self.replica.room().save_stream(sorted.into_iter(), |sorted| self.replace_with(sorted))
    }

    fn replace_with(&self, sorted: impl Iterator<Item = larch_tree::Result<Edit>>) -> Result<Snapshot> {
        self.update(|edit| {
            edit.bounds().require_all_of(&KeyRange::ALL)?;
            let old = edit.head.working.contents;
            let edits = edits_to_match(&edit.session, old, sorted);
            let contents = old.apply(&edit.session, edits)?;
            let (version, mut restated) = (Version { contents, ..Version::default() }, edit.restated()?);
            for key in edit.guesses()?.keys(KeyRange::ALL) {
                let key = key?;
                restated.note(&key, &contents.get(&edit.session, &key)?)?;
            }
            edit.check_sides(edit.head.working, version, edit.resolves)?;
            edit.save_restating(version, restated)
        })
    }

    /// Folds the saves since the last commit into one, with `message`. `None` if they change nothing.
    pub fn commit(&self, message: &str) -> Result<Option<CommitId>> {
        let mut sealed = None;
        self.update_with_room(|edit| edit.seal(message).map(|id| sealed = id))?;
        Ok(sealed)
    }

    pub(crate) fn begin(&self) -> Result<HeadEdit<'_>> {
        let mut edit = HeadEdit::begin(&self.replica, &self.name)?;
        self.check_expected(&mut edit)?;
        Ok(edit)
    }

    /// [`update`](Branch::update), for a change whose size is not known beforehand.
    pub(crate) fn update_with_room(
        &self,
        mut change: impl FnMut(&mut HeadEdit) -> Result<()>,
    ) -> Result<Snapshot> {
        self.replica.with_room(|| self.update(&mut change))
    }

    #[doc(hidden)]
    pub fn update(&self, change: impl FnOnce(&mut HeadEdit) -> Result<()>) -> Result<Snapshot> {
        let mut edit = self.begin()?;
        let before = edit.head.working;
        change(&mut edit)?;
        edit.check_sides(before, edit.head.working, true)?;
        edit.finish()
    }
}

fn last_of_each_key(edits: impl IntoIterator<Item = Edit>) -> Vec<Edit> {
    let mut edits = Vec::from_iter(edits);
    edits.reverse();
    edits.sort_by(|left, right| left.key.cmp(&right.key));
    edits.dedup_by(|next, kept| next.key == kept.key);
    edits
}

/// The edits that make `old` hold exactly the values in `sorted`.
fn edits_to_match(
    session: &Session,
    old: Tree,
    sorted: impl Iterator<Item = larch_tree::Result<Edit>>,
) -> impl Iterator<Item = larch_tree::Result<Edit>> {
    let rows = join(old.range(session, KeyRange::ALL), sorted, |old, new| old.0.cmp(&new.key));
    rows.filter_map(|pair| match pair {
        Ok(EitherOrBoth::Left((key, _))) => Some(Ok(Edit { key, value: None })),
        Ok(EitherOrBoth::Both((_, old), new)) if new.value.as_ref() == Some(&old) => None,
        Ok(EitherOrBoth::Both(_, new) | EitherOrBoth::Right(new)) => Some(Ok(new)),
        Err(error) => Some(Err(error)),
    })
}
