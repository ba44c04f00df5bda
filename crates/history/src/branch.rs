//! A branch: a mainline, the commits that it lacks, and saves that are not yet a commit.

use std::collections::BTreeSet;

use larch_store::Session;
use larch_tree::{Difference, KeyRange, Nodes, Tree};
use larch_trust::{Identity, Role};
use serde::{Deserialize, Serialize};

use super::change::Measured;
use super::conflict_entry::Unloaded;
use super::purpose::ShortId;
use super::rules::{
    CurrentSides, DeletedFromAFile, KeysHeld, LastingDoubts, OwnBases, SettledSides, SoundRecords,
    Successions, WholeLots,
};
use super::saves::{CarriesSaves, Saves};
use super::settle::{Act, may_be_object};
use super::sight::Sight;
use super::version::write_near;
use super::{
    Change, Commit, CommitId, HeldCommit, Ledger, Mainline, Mark, Rules, Slice, Stored, Summary, Update,
    Version, Whole, view,
};
use crate::Result;

/// How many commits below and above the sides of a conflict are searched for one that is written off.
const SEARCHED_AROUND_SIDES: usize = 1 << 14;

/// The mainline covers the ledger of every pending commit. So a commit made here has seen the
/// values of every commit that it claims to have seen.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BranchHead {
    #[serde(skip)]
    pub mainline: Mainline,
    /// The newest of the commits that the mainline lacks, ascending. The rest are their ancestors.
    pub tips: Vec<CommitId>,
    /// The mainline with those commits.
    #[serde(skip)]
    pub sealed: Version,
    /// That, with the saves since the last commit.
    #[serde(skip)]
    pub working: Version,
    /// How many moves of this head can still be, or once could be, undone.
    pub moves: u64,
}

impl Stored for BranchHead {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.mainline.trees_mut().chain(self.sealed.trees_mut()).chain(self.working.trees_mut()).collect()
    }
}

impl BranchHead {
    pub fn at(mainline: Mainline) -> BranchHead {
        BranchHead {
            mainline,
            tips: Vec::new(),
            sealed: mainline.version,
            working: mainline.version,
            moves: 0,
        }
    }

    pub fn has_saves(&self) -> bool {
        self.sealed != self.working
    }

    pub fn without_saves(&self) -> BranchHead {
        BranchHead { working: self.sealed, ..self.clone() }
    }

    /// Every commit on the branch that its mainline lacks.
    pub fn pending(&self, session: &Session, fresh: &[HeldCommit]) -> Result<BTreeSet<CommitId>> {
        self.pending_in(&Sight::new(session, fresh))
    }

    pub(super) fn pending_in(&self, sight: &Sight) -> Result<BTreeSet<CommitId>> {
        beyond(sight, self.mainline, &self.tips, &[])
    }

    /// The change that the saves make.
    pub fn saves(&self, nodes: &dyn Nodes) -> Result<Measured> {
        Change::between(nodes, self.sealed, self.working)
    }

    /// Folds the saves into a commit, which the caller must store along with the head. It is one save, unless `rules`
    /// name those that the caller will give it.
    pub fn seal(
        &mut self,
        session: &Session,
        identity: &Identity,
        mut summary: Summary,
        writes_off: Vec<CommitId>,
        mut rules: Rules,
        (Measured { change, counts, bulk }, mut marks): (Measured, Tree),
    ) -> Result<HeldCommit> {
        let (ledger, merges_fields) = (self.mainline.ledger, rules.has::<SoundRecords>());
        if !merges_fields && reopens_a_record(session, change, marks)? {
            rules = rules.with(&CurrentSides);
        }
        if merges_fields && may_settle_lost_work(session, ledger, change)? {
            rules = rules.with(&SettledSides);
        }
        if !rules.has::<CarriesSaves>() {
            rules = rules.with(&CarriesSaves::default());
        }
        if counts.writes_lineage {
            rules = rules.with(&Successions);
            marks = super::superseded::mark_deleted_children(session, change, self.working, marks)?;
        }
        if merges_fields
            || counts.writes_lineage
            || !Mark::all_targets(session, marks)?.is_empty()
            || settles_rival_creations(session, change)?
        {
            rules = rules.with(&WholeLots);
        }
        if Mark::any(session, marks, |it| matches!(it, Mark::PutBack(_)))? {
            rules = rules.with(&LastingDoubts);
        }
        if !rules.has::<super::NamedSaves>() && Mark::any(session, marks, |it| matches!(it, Mark::Omit(..)))?
        {
            rules = rules.with(&super::NamedSaves::default());
        }
        // A put-back of a whole value always shows in mainline's values.
        let put_backs = if merges_fields { marks } else { Tree::EMPTY };
        if let Some(notice) = super::overtaken::notice_of(session, put_backs)? {
            notice.add_to(&mut summary);
        }
        let slice = Slice::under(session, ledger)?;
        // A bulk commit's versions may be taken for mainline's, and a device's are only parts of those.
        let (change, bulk) =
            if bulk && slice.is_some() { (change.sparse(session)?, false) } else { (change, bulk) };
        let made_on =
            slice.map_or_else(|| Whole::describing(session, self.mainline), |slice| Ok(slice.of))?;
        if counts.tally.deleted > 0 {
            super::deletions::Deleted::by(session, change)?.add_to(&mut summary);
        }
        if counts.tally.deleted > 0 && identity.certificate.role() == Role::Van {
            rules = rules.with(&KeysHeld(self.sealed.contents.len()));
        }
        let commit = Commit {
            height: self
                .tips
                .iter()
                .map(|tip| tip.height.saturating_add(1))
                .fold(made_on.next_height, u32::max),
            mainline: made_on.id,
            ledger: made_on.ledger,
            parents: self.tips.clone(),
            change: Change::digest(&change.roots()),
            bulk,
            merges_fields,
            writes_off,
            certificate: identity.certificate.clone(),
            summary: Summary { edits: counts.edits.max(marks.len()), tally: Some(counts.tally), ..summary },
            rules: with_rules_of_bases(rules, session, change, marks)?,
            marks: Commit::root_of_marks(marks),
        };
        let (id, signature, arrived) = (commit.id(), commit.sign(identity), commit.summary.sealed());
        self.tips = vec![id];
        self.sealed = self.working;
        Ok(HeldCommit { id, commit, signature, arrived, change, ledger, marks, saves: Saves::default() })
    }

    /// This branch, which has no saves, moved onto `mainline` and joined with the commits up to
    /// `tips`. `fresh` are commits that `session` does not hold yet.
    pub fn joined(
        &self,
        session: &Session,
        fresh: &[HeldCommit],
        mainline: Mainline,
        tips: &[CommitId],
    ) -> Result<BranchHead> {
        self.joined_near(None, session, fresh, mainline, tips)
    }

    /// The same head as [`joined`](BranchHead::joined). It takes room only for how it differs from `near`.
    pub fn joined_near(
        &self,
        near: Option<Version>,
        session: &Session,
        fresh: &[HeldCommit],
        mainline: Mainline,
        tips: &[CommitId],
    ) -> Result<BranchHead> {
        debug_assert!(!self.has_saves());
        let sight = Sight::new(session, fresh).within(mainline.ledger);
        let pending = beyond(&sight, mainline, &[&self.tips, tips].concat(), &[])?;
        larch_records::work::note(pending.len());
        let (version, applied) = if mainline == self.mainline {
            (self.sealed, beyond(&sight, mainline, &self.tips, &[])?)
        } else {
            (mainline.version, BTreeSet::new())
        };
        let new = pending.difference(&applied).map(|&id| Ok(HeldCommit::clone(&*sight.commit(id)?)));
        let new = new.collect::<Result<Vec<_>>>()?;
        new.iter().try_for_each(|held| held.commit.require_known_rules())?;
        if let Some(slice) = Slice::under(session, mainline.ledger)? {
            slice.require_keys_of(session, new.iter().flat_map(HeldCommit::keyed_trees))?;
        }
        let write = write_near(session, near.map(|near| near.contents));
        let version = view::with_commits(&sight, mainline, version, applied, &new, write)?;
        Ok(BranchHead {
            mainline,
            tips: sight.latest(pending)?,
            sealed: version,
            working: version,
            moves: self.moves,
        })
    }
}

/// Adds [`OwnBases`] and [`DeletedFromAFile`] if a commit needs them.
fn with_rules_of_bases(
    mut rules: Rules,
    nodes: &dyn Nodes,
    Change { before, after }: Change,
    marks: Tree,
) -> Result<Rules> {
    for difference in before.conflicts.diff(nodes, after.conflicts, KeyRange::ALL) {
        let Difference { key, old: None, new: Some(entry) } = difference? else { continue };
        let (old, mark) = (before.state(nodes, &key)?, Mark::of(nodes, marks, &key)?);
        let act = Act::draft("", Some(Update { key, old, new: after.conflict(nodes, &entry)? }), mark);
        let act = Act { may_give_a_base: true, may_dispute_a_move: true, ..act };
        if act.own_base().is_some() {
            rules = rules.with(&OwnBases);
        }
        if act.disputes_a_move() {
            return Ok(rules.with(&DeletedFromAFile));
        }
    }
    Ok(rules)
}

/// Whether a commit needs [`SettledSides`]: it ends a conflict, and something near the newest side is written off.
fn may_settle_lost_work(nodes: &dyn Nodes, ledger: Ledger, Change { before, after }: Change) -> Result<bool> {
    let mut heights = BTreeSet::new();
    for difference in before.conflicts.diff(nodes, after.conflicts, KeyRange::ALL) {
        let Difference { old: Some(entry), new: None, .. } = difference? else { continue };
        let sides = Unloaded::read(nodes, before.long_sides, &entry)?.sides;
        let commits = sides.iter().flat_map(|(side, _)| &side.commits);
        // The sides of a conflict that the branch has just opened name no commits.
        heights.insert(
            commits.filter_map(|id| ShortId::parse(id)).map(|id| id.height).max().unwrap_or(u32::MAX),
        );
    }
    let Some((&low, &high)) = heights.first().zip(heights.last()) else { return Ok(false) };
    ledger.has_written_off_near(nodes, low..=high, SEARCHED_AROUND_SIDES)
}

/// Whether a commit puts back a conflict with a record among its sides. That needs [`CurrentSides`] once the fleet
/// merges by field, even if it does not yet.
fn reopens_a_record(nodes: &dyn Nodes, Change { before, after }: Change, marks: Tree) -> Result<bool> {
    if marks.is_empty() {
        return Ok(false);
    }
    for difference in before.conflicts.diff(nodes, after.conflicts, KeyRange::ALL) {
        let Difference { key, new: Some(entry), .. } = difference? else { continue };
        if matches!(Mark::of(nodes, marks, &key)?, Some(Mark::PutBack(_)))
            && after.conflict(nodes, &entry)?.values().flatten().any(|value| may_be_object(value))
        {
            return Ok(true);
        }
    }
    Ok(false)
}

fn settles_rival_creations(nodes: &dyn Nodes, Change { before, after }: Change) -> Result<bool> {
    for difference in before.conflicts.diff(nodes, after.conflicts, KeyRange::ALL) {
        if let Difference { key, old: Some(entry), new: None } = difference?
            && super::superseded::are_rival_creations(&key, &before.conflict(nodes, &entry)?)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// `tips` and their ancestors, less those in `mainline`. The walk also stops at `known`.
pub(super) fn beyond(
    sight: &Sight,
    mainline: Mainline,
    tips: &[CommitId],
    known: &[CommitId],
) -> Result<BTreeSet<CommitId>> {
    let (mut found, mut frontier) = (BTreeSet::new(), tips.to_vec());
    while let Some(id) = frontier.pop() {
        if !found.contains(&id) && !known.contains(&id) && !mainline.ledger.lists(sight.session, id)? {
            found.insert(id);
            frontier.extend(&sight.commit(id)?.commit.parents);
        }
    }
    Ok(found)
}
