//! What a branch notes between two commits, for the second to carry as its [`Stint`].

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::Itertools;
use larch_history::{BranchHead, Change, CommitId, Stint, Version, Word};
use larch_store::{Batch, Session};

use super::rescue::unless_damaged;
use crate::Result;
use crate::tables::{SAVE_TIMES, STINTS, UNMERGED, UNTOLD_WORDS};

crate::tables::own_tables!();

/// The stint of one of `author`'s branches, whose stored head is `head`.
pub struct OpenStint<'a> {
    pub session: &'a Session,
    pub author: &'a str,
    pub branch: &'a String,
    pub head: &'a BranchHead,
}

impl OpenStint<'_> {
    /// `None` unless the branch has saved since its last commit. Saves that cancel out count.
    pub fn read(&self) -> Result<Option<Stint>> {
        if let Some(stint) = STINTS.get(self.session, self.branch)? {
            return Ok(Some(stint));
        }
        Ok((self.head.has_saves() || SAVE_TIMES.has(self.session, self.branch)?).then(|| self.unrecorded()))
    }

    /// The same, after one more save has made `working`. It is quicker if the keys that were `saved_again` are known.
    pub fn after_save(&self, working: Version, saved_again: Option<&[Bytes]>) -> Result<Option<Stint>> {
        let Some(mut stint) = self.read()? else { return Ok(None) };
        let (session, start) = (self.session, self.head.sealed);
        let save = Change { before: self.head.working, after: working };
        let noted = unless_damaged(match saved_again {
            _ if save.before == start => Ok(()),
            Some([]) => Ok(()),
            Some(keys) => {
                save.updates_of(session, keys).and_then(|it| stint.note(session, start, it.flatten_ok()))
            }
            None => stint.note(session, start, save.updates(session)),
        })?;
        Ok(Some(if noted.is_some() { stint } else { stint.with_every_key() }))
    }

    /// Whether an earlier release made its first save.
    pub fn is_inherited(&self) -> Result<bool> {
        Ok(self.read()?.is_some_and(|stint| stint.is_twin_of(&self.unrecorded())))
    }

    fn unrecorded(&self) -> Stint {
        Stint::unrecorded(self.author, self.branch, self.head.mainline.ledger.hash(), &self.head.tips)
    }

    /// Most saves change nothing in it, and so write nothing.
    pub fn store(session: &Session, batch: &mut Batch, branch: &String, new: Option<Stint>) -> Result<()> {
        match new {
            _ if new == STINTS.get(session, branch)? => {}
            Some(stint) => STINTS.set(batch, branch, &stint),
            None => STINTS.remove(batch, branch),
        }
        Ok(())
    }
}

/// What the default branch's next commit has to say of earlier ones.
pub struct UntoldWords;

impl UntoldWords {
    pub fn exist(session: &Session) -> Result<bool> {
        Ok(UNTOLD_WORDS.all(session).next().transpose()?.is_some())
    }

    pub fn note_merged(session: &Session, batch: &mut Batch, id: CommitId) -> Result<()> {
        if UNMERGED.has(session, &id)? {
            UNTOLD_WORDS.set(batch, &id, &Word::Remerged);
        } else if UNTOLD_WORDS.has(session, &id)? {
            UNTOLD_WORDS.remove(batch, &id);
        }
        Ok(())
    }

    pub fn note(batch: &mut Batch, id: CommitId, word: Word) {
        UNTOLD_WORDS.set(batch, &id, &word);
    }

    /// For the commit that goes in `batch`.
    pub fn take(session: &Session, batch: &mut Batch) -> Result<BTreeMap<CommitId, Word>> {
        let words = UNTOLD_WORDS.all(session).collect::<Result<BTreeMap<_, _>>>()?;
        for (id, word) in &words {
            UNTOLD_WORDS.remove(batch, id);
            match word {
                Word::Unmerged => UNMERGED.set(batch, id, &()),
                Word::Remerged | Word::Doubted => UNMERGED.remove(batch, id),
            }
        }
        Ok(words)
    }
}
