//! What check-ins have saved. One that is cut short cannot tell its file, and none can tell a copy of it.

use std::collections::VecDeque;

use itertools::Itertools;
use larch_formats::fit::Receipt;
use larch_formats::short_hash;
use larch_geopackage::{Edit, Edits, Origin, Stashed, Token, WorkingCopy};
use larch_history::imports::{HeardImports, Imports, Notice, Receipts};
use larch_history::{Ledger, held};
use larch_records::encoding::encode;
use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use super::standing;
use crate::replica::watch::resume::origin_in;
use crate::tables::{CHECKINS, plain_record};
use crate::{Error, Result, Snapshot, State};

const MOST_KEPT: usize = 1500;

/// The tokens of a branch's check-ins, newest first. An upload has three: a digest of its edits, the
/// [name of its file](Edits::file), and its own.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tokens(VecDeque<Token>);
plain_record!(Tokens);

impl Tokens {
    pub fn of(session: &Session, branch: &str) -> Result<Tokens> {
        Ok(CHECKINS.get(session, &branch.into())?.unwrap_or_default())
    }

    pub fn has(&self, token: Token) -> bool {
        self.0.contains(&token)
    }

    /// The digest of the latest upload of `file`.
    fn latest_upload(&self, file: Token) -> Option<Token> {
        self.0.iter().tuple_windows().find(|(_, name)| **name == file).map(|(digest, _)| *digest)
    }

    pub fn add(mut self, batch: &mut Batch, branch: &str, tokens: Vec<Token>) {
        tokens.into_iter().for_each(|token| self.0.push_front(token));
        self.0.truncate(MOST_KEPT);
        CHECKINS.set(batch, &branch.into(), &self);
    }
}

/// What copies of one file have saved, here or anywhere. A check-in is recorded as an import of that file is.
pub struct Copies<'a> {
    session: &'a Session,
    imports: Imports<'a>,
    file: String,
    receipts: Receipts,
    /// Whether one of those was of an upload, which leaves the sender's own file as it was.
    pub was_uploaded: bool,
    /// The [digest](Copies::digest) of the latest of those uploads.
    latest_upload: Option<Token>,
    /// Of the check-ins that this branch has no receipts for.
    notices: Vec<Notice>,
}

impl<'a> Copies<'a> {
    pub fn of(edits: &Edits, origin: &Origin, branch: &'a str, version: &'a Snapshot) -> Result<Copies<'a>> {
        let (session, head, file) = (version.nodes(), version.head(), hex::encode(edits.file));
        let imports = Imports::of(session, branch);
        let (receipts, mut notices) = (imports.receipts(&file)?, Vec::new());
        if !(edits.edits.is_empty() && edits.restored.is_empty()) {
            let others =
                edits.other_names.iter().map(hex::encode).map(|name| Ok((imports.receipts(&name)?, name)));
            let others = others.collect::<Result<Vec<_>>>()?;
            let is_news = |notice: &Notice| {
                let mut names =
                    others.iter().map(|(receipts, name)| (receipts, name)).chain([(&receipts, &file)]);
                notice.is_of_any_file()
                    || names.any(|(receipts, name)| notice.is_of(name) && !receipts.include(notice))
            };
            notices.extend(imports.waiting_notices()?.into_notices().filter(is_news));
            let shown = origin_in(session, &origin.cursor)?.map_or(Ledger::default(), |(it, _)| it.ledger);
            notices.extend(HeardImports::since(session, shown)?.into_iter().filter(is_news));
            let may_be_older = HeardImports::may_lack_any_from(session, standing::next_height(origin))?;
            notices.extend(may_be_older.then(Notice::of_any_file));
            let pending = head.pending(session, &[])?.into_iter();
            let pending = pending.map(|id| Ok(held(session, id)?.commit.summary));
            for summary in pending.chain(head.mainline.ledger.gained_since(session, shown).map_ok(|it| it.1))
            {
                notices.extend(Notice::all_in(&summary?).filter(is_news));
            }
        }
        let tokens = Tokens::of(session, branch)?;
        let (was_uploaded, latest_upload) =
            (receipts.exist() && tokens.has(edits.file), tokens.latest_upload(edits.file));
        Ok(Copies { session, imports, file, receipts, was_uploaded, latest_upload, notices })
    }

    /// Adds the keys that uploads of this file had edited, and that it now has as they began.
    pub fn add_restored(&self, copy: &WorkingCopy, edits: &mut Edits) -> Result<()> {
        for key in self.receipts.keys(self.session).take_while(|_| self.was_uploaded) {
            copy.note_earlier_edit(edits, String::from_utf8_lossy(&key?).into())?;
        }
        Ok(())
    }

    /// Equal for uploads with the very same edits, unless a check-in of the file was undone between them.
    pub fn digest(&self, edits: &Edits) -> Result<Token> {
        let mut digest = short_hash(&encode(&self.receipts.undone_count()));
        for edit in &edits.edits {
            digest = short_hash(&encode(&(digest, &edit.key, &edit.parents, edit.records()?)));
        }
        Ok(digest)
    }

    /// Whether `edits` are exactly those of the file's latest upload, and `version` has not lost any. Only the whole
    /// upload can be a retry: passing over single rows would bring half of a reverted split back.
    pub fn is_retry(&self, edits: &Edits, version: &Snapshot) -> Result<bool> {
        if !self.was_uploaded || self.latest_upload != Some(self.digest(edits)?) {
            return Ok(false);
        }
        for Edit { key, base, .. } in &edits.edits {
            if version.state(key)? == State::Settled(Stashed::read(base)?) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether a copy may have saved the edit already, in whole or in part.
    pub fn may_have_saved(&self, edit: &Edit) -> Result<bool> {
        Ok(self.was_edited_elsewhere(&edit.key) || self.has_saved(edit)?)
    }

    /// Whether a copy on another branch may have saved an edit of `key`. Nothing here tells of which cells.
    pub fn was_edited_elsewhere(&self, key: &str) -> bool {
        self.notices.iter().any(|notice| notice.covers(key.as_bytes()))
    }

    /// The same, for the copies that were checked in on this branch.
    pub fn has_saved(&self, edit: &Edit) -> Result<bool> {
        let receipt = self.receipt(&edit.key)?;
        if receipt.is_empty() {
            return Ok(false);
        }
        let [base, edited] = edit.records()?;
        Ok(receipt.brought(edited.as_ref(), base.as_ref()))
    }

    /// What the copies that were checked in on this branch have saved of `key`.
    pub fn receipt(&self, key: &str) -> Result<Receipt> {
        self.receipts.get(self.session, key.as_bytes())
    }

    /// Records `edits`, after whose save the branch has made so many `moves`.
    pub fn record(&self, batch: &mut Batch, moves: u64, edits: &Edits) -> Result<()> {
        let newer = edits.edits.iter().map(|edit| {
            let (key, [base, edited]) = (&edit.key, edit.records().map_err(Error::from)?);
            let mut receipt: Receipt = self.receipts.get(self.session, key.as_bytes())?;
            receipt.add_edit(base.as_ref(), edited.as_ref());
            Ok(larch_tree::Edit::put(key.clone(), encode(&receipt)))
        });
        self.imports.record(batch, moves, vec![(&self.file, self.receipts.with(self.session, newer)?)])
    }
}
