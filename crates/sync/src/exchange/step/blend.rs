//! Steps that draw on a second version, so that values which a van still has there do not travel again.
//!
//! Such a step first names the keys to pick from the second version. The rest is an ordinary step, from the *blend*:
//! its start with those values put in. A revert then costs a rank for each key, so does a van's own upload, and an
//! edit to a record that was wiped costs its patch.

use std::iter::Peekable;

use bytes::Bytes;
use itertools::{Either, Itertools};
use larch_core::replica::{held, retained};
use larch_delta::Effort;
use larch_history::{BranchHead, Change, CommitId, Mainline, MainlineId};
use larch_store::Session;
use larch_tree::{Difference, Edit, KeyRange, Tree};

use super::HALF;
use crate::exchange::sections::{step_blocks, unnumbered_blocks};
use crate::{Error, Result, tables};

/// The section of the picks, which comes before those of an ordinary step.
const PICKS: u8 = u8::MAX;
/// A step names both of its versions in `from`, by this many bytes of each. The result is checked in any case.
/// A whole value costs about ten patches, so fewer picks than one in so many edits could not save much of a step.
pub const EDITS_PER_PICK: u64 = 32;

type Block = larch_transfer::Result<Bytes>;

/// What a step is encoded against.
#[derive(Clone, Copy)]
pub struct Bases {
    pub start: Mainline,
    pub second: Option<Second>,
}

/// A version that a step draws on.
#[derive(Clone, Copy)]
pub enum Second {
    Mainline(Mainline),
    /// The new values of a van's commit, and of its ancestors that the step's start lacks.
    Commits(CommitId),
}

impl Second {
    pub fn id(self) -> MainlineId {
        match self {
            Second::Mainline(mainline) => mainline.id(),
            Second::Commits(tip) => MainlineId(tip.hash),
        }
    }

    fn contents(self, session: &Session, start: Mainline) -> Result<Tree> {
        let tip = match self {
            Second::Mainline(mainline) => return Ok(mainline.version.contents),
            Second::Commits(tip) => tip,
        };
        let mut values = None::<Tree>;
        for id in
            (BranchHead { mainline: start, tips: vec![tip], ..Default::default() }).pending(session, &[])?
        {
            let Change { before, after } = held(session, id)?.change;
            let edits = before.contents.diff(session, after.contents, KeyRange::ALL).map_ok(Edit::from);
            values = Some(values.map_or(Ok(after.contents), |tree| tree.apply(session, edits))?);
        }
        Ok(values.unwrap_or_default())
    }
}

impl From<Mainline> for Bases {
    fn from(start: Mainline) -> Bases {
        Bases { start, second: None }
    }
}

impl Bases {
    /// Those that a step `from` there applies to.
    pub fn read(session: &Session, from: MainlineId) -> Result<Bases> {
        if let Some(start) = retained(session, from)? {
            return Ok(start.into());
        }
        let find = |half: &[u8]| -> Result<Mainline> {
            // Every replica has the empty mainline, and none stores it.
            if Mainline::default().id().0.0.starts_with(half) {
                return Ok(Mainline::default());
            }
            let found = tables::RETAINED.starting_with(session, half).next().transpose()?;
            Ok(found.ok_or_else(|| Error::NotRetained(format!("mainline {from}")))?.1.mainline)
        };
        let (start, second) = from.0.0.split_at(HALF);
        let second = match tables::INBOX.keys(session)?.into_iter().find(|id| id.hash.0.starts_with(second)) {
            Some(tip) => Second::Commits(tip),
            None => Second::Mainline(find(second)?),
        };
        Ok(Bases { start: find(start)?, second: Some(second) })
    }

    /// For a step of about so many `edits`: `start`, and `second` too if enough would be picked from it.
    pub fn drawing_on(
        session: &Session,
        start: Mainline,
        second: Option<Mainline>,
        to: Mainline,
        edits: u64,
    ) -> Result<Bases> {
        let enough = (edits / EDITS_PER_PICK + 1) as usize;
        let found = second
            .into_iter()
            .flat_map(|second| picks(session, start, second.version.contents, to))
            .take(enough);
        let is_enough = found.process_results(|found| found.count() == enough)?;
        Ok(Bases { start, second: second.filter(|_| is_enough).map(Second::Mainline) })
    }

    pub fn id(self) -> MainlineId {
        let mut id = self.start.id();
        self.second.inspect(|second| id.0.0[HALF..].copy_from_slice(&second.id().0.0[..HALF]));
        id
    }

    /// The blocks of a step from here to `to`.
    pub fn blocks(self, session: &Session, to: Mainline) -> Result<impl Iterator<Item = Block>> {
        let Some(second) = self.second else {
            return Ok(Either::Left(step_blocks(session, 0, self.start, to)));
        };
        let second = second.contents(session, self.start)?;
        let picks = || picks(session, self.start, second, to);
        let mut blend = self.start;
        blend.version.contents = with_picks(session, blend.version.contents, picks().map(|it| Ok(it?)))?;
        let named = larch_delta::encode(session, second, picks(), Effort::Strong);
        let named = unnumbered_blocks(named).map_ok(|block| [&[PICKS], &block[..]].concat().into());
        Ok(Either::Right(named.chain(step_blocks(session, 0, blend, to))))
    }

    /// `blend` with the picks that `blocks` start with, if they do.
    pub fn read_picks(
        self,
        session: &Session,
        blocks: &mut Peekable<impl Iterator<Item = Block>>,
        mut blend: Mainline,
    ) -> Result<Option<Mainline>> {
        let is_picks = |block: &Block| block.as_ref().is_ok_and(|it| it.first() == Some(&PICKS));
        let Some(second) = self.second.filter(|_| blocks.peek().is_some_and(is_picks)) else {
            return Ok(None);
        };
        let named = std::iter::from_fn(|| blocks.next_if(is_picks)?.ok()).map(|block| Ok(block.slice(1..)));
        let picks =
            larch_delta::decode(session, second.contents(session, self.start)?, named).map(|it| Ok(it?));
        blend.version.contents = with_picks(session, blend.version.contents, picks)?;
        Ok(Some(blend))
    }
}

/// The entries of `second` that `to` brings back, and those that `start` lacks and the step touches. Each is given
/// as its deletion from `second`, which costs only its rank.
fn picks(
    session: &Session,
    start: Mainline,
    second: Tree,
    to: Mainline,
) -> impl Iterator<Item = larch_tree::Result<Difference>> {
    let (old, new) = (start.version, to.version);
    let keys = |old: Tree, new| old.diff(session, new, KeyRange::ALL).map_ok(|it| it.key);
    let is_first = |a: &Result<Bytes, _>, b: &Result<Bytes, _>| match (a, b) {
        (Ok(a), Ok(b)) => a <= b,
        _ => a.is_err(),
    };
    let touched = keys(old.contents, new.contents).merge_by(keys(old.conflicts, new.conflicts), is_first);
    let touched = touched.dedup_by(|a, b| matches!((a, b), (Ok(a), Ok(b)) if a == b));
    let pick = move |key: larch_tree::Result<Bytes>| {
        let key = key?;
        let [kept, before, after] = [second, old.contents, new.contents].map(|it| it.get(session, &key));
        let (kept, before) = (kept?, before?);
        let is_of_use = kept.is_some() && kept != before && (before.is_none() || kept == after?);
        Ok(is_of_use.then_some(Difference { key, old: kept, new: None }))
    };
    touched.map(pick).filter_map(Result::transpose)
}

fn with_picks(
    session: &Session,
    tree: Tree,
    picks: impl Iterator<Item = Result<Difference>>,
) -> Result<Tree> {
    Ok(tree.apply(session, picks.map(|pick| Ok(pick.map(|it| Edit { key: it.key, value: it.old })?)))?)
}
