//! What one commit does to one key.

use bytes::Bytes;
use larch_tree::Hash;

use super::fields::{Sameness, is_too_wide, may_be_object};
use super::{LandMove, LotRole};
use crate::forks::Doubt;
use crate::rules::{
    CurrentSides, DeletedFromAFile, EqualValues, LastingDoubts, OwnBases, SettledSides, SoundRecords,
    Successions, TypedGeometries, UndisputedFields, WholeLots,
};
use crate::{CommitId, HeldCommit, Mark, Side, State, Update};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Replaces what its branch showed.
    Put,
    /// Adds a side.
    Join,
    Withdraw,
    PutBack,
}

#[derive(Clone, Debug)]
pub struct Act {
    pub id: CommitId,
    pub author: String,
    pub kind: Kind,
    pub old: State,
    pub new: State,
    /// The commits whose writes it withdraws.
    pub targets: Vec<CommitId>,
    /// The commits that name its commit, but withdraw only other saves.
    pub spared_by: Vec<CommitId>,
    /// Whether it stands for only some of its commit's saves.
    pub is_part: bool,
    /// Whether it replaces what it was shown field by field, even if it writes them all.
    pub cuts_fields: bool,
    /// Whether it writes only the fields that it changes.
    pub is_by_field: bool,
    /// Whether it would if it were doubted. Under rule 13 a put-back does.
    pub is_by_field_in_doubt: bool,
    /// How to tell which those are.
    pub sameness: Sameness,
    /// The paths of the fields that it writes even so.
    pub restated: Vec<Vec<String>>,
    /// Whether its branch only guessed at the fields that it leaves alone, and rule 2 has that checked.
    pub is_on_a_guess: bool,
    /// Whether its commit names [`SoundRecords`].
    pub keeps_records_sound: bool,
    /// Whether it names [`CurrentSides`].
    pub keeps_sides_current: bool,
    /// Whether it names [`UndisputedFields`].
    pub keeps_undisputed_fields: bool,
    /// Whether it names [`TypedGeometries`].
    pub checks_geometry_types: bool,
    /// Whether it names [`OwnBases`].
    pub may_give_a_base: bool,
    /// Whether it names [`DeletedFromAFile`].
    pub may_dispute_a_move: bool,
    /// Whether it resolves a conflict, and names [`SettledSides`].
    pub settles_lost_work: bool,
    pub land_move: Option<LandMove>,
    pub lot: LotRole,
    /// Whether the fields that it leaves alone may hold the values of commits that are written off.
    pub may_carry_lost_work: bool,
    /// If that is since it has a footing: the earlier writes that it had surely seen.
    pub seen_by_footing: std::collections::BTreeSet<CommitId>,
    /// Such a write replaces all that it had seen.
    pub is_format_1: bool,
    pub doubt: Option<Doubt>,
    /// Whether it was a put-back until it was doubted. It then writes every side that it went back to.
    pub was_put_back: bool,
}

impl Act {
    /// Stands for the commit that a branch is about to make, which has seen everything there.
    pub const DRAFT: CommitId = CommitId { height: u32::MAX, hash: Hash([u8::MAX; 32]) };

    /// `update` is `None` for a key that the commit only marks.
    pub fn new(held: &HeldCommit, update: Option<Update>, mark: Option<Mark>) -> Act {
        let keeps_records_sound = held.commit.rules.has::<SoundRecords>();
        let has_guessed = matches!(mark, Some(Mark::Restate(_)));
        let is_a_deleted_child = update.is_none()
            && mark == Some(Mark::Join)
            && held.commit.rules.has::<WholeLots>()
            && held.commit.rules.has::<Successions>();
        // Without the rule, that mark makes no sense.
        let (mark, restated) = match mark {
            Some(Mark::Restate(_)) if !keeps_records_sound => (Some(Mark::Join), Vec::new()),
            Some(Mark::Cut(..)) if !held.commit.rules.has::<crate::Retraction>() => {
                (Some(Mark::Join), Vec::new())
            }
            Some(Mark::Omit(..)) if !held.commit.rules.has::<crate::NamedSaves>() => {
                (Some(Mark::Join), Vec::new())
            }
            Some(Mark::Restate(paths)) => (None, paths),
            mark => (mark, Vec::new()),
        };
        let mut act = Act { keeps_records_sound, restated, ..Act::draft(held.author(), update, mark) };
        if is_a_deleted_child {
            act.kind = Kind::Join;
        }
        act.id = held.id;
        act.keeps_sides_current = held.commit.rules.has::<CurrentSides>();
        act.keeps_undisputed_fields = held.commit.rules.has::<UndisputedFields>();
        act.checks_geometry_types = held.commit.rules.has::<TypedGeometries>();
        act.may_give_a_base = held.commit.rules.has::<OwnBases>();
        act.may_dispute_a_move = held.commit.rules.has::<DeletedFromAFile>();
        act.settles_lost_work = act.old.is_conflict() && held.commit.rules.has::<SettledSides>();
        if held.commit.rules.has::<EqualValues>() {
            act.sameness = Sameness::ByValue;
        }
        act.is_format_1 = held.commit.is_format_1();
        let merges_fields =
            held.commit.merges_fields && !(act.keeps_undisputed_fields && is_too_wide([&act.old, &act.new]));
        act.cuts_fields = merges_fields && !act.is_format_1;
        let edits_a_record = merges_fields
            && !act.new.is_conflict()
            && [&act.old, &act.new]
                .iter()
                .flat_map(|it| it.values())
                .all(|it| it.as_deref().is_some_and(may_be_object));
        act.is_by_field = edits_a_record && act.kind == Kind::Put;
        act.is_by_field_in_doubt =
            act.is_by_field || edits_a_record && held.commit.rules.has::<LastingDoubts>();
        act.is_on_a_guess = has_guessed && act.keeps_sides_current && act.is_by_field;
        act
    }

    pub fn draft(author: &str, update: Option<Update>, mark: Option<Mark>) -> Act {
        let kind = match (&mark, &update) {
            (Some(Mark::Withdraw(_) | Mark::Cut(..) | Mark::Omit(..)), _) | (_, None) => Kind::Withdraw,
            (Some(Mark::PutBack(_)), _) => Kind::PutBack,
            (Some(Mark::Join), _) => Kind::Join,
            (None | Some(Mark::Restate(_)), _) => Kind::Put,
        };
        let (old, new) = update.map_or((State::Settled(None), State::Settled(None)), |it| (it.old, it.new));
        let targets = mark.map(|mark| mark.targets().to_vec()).unwrap_or_default();
        let (id, author) = (Act::DRAFT, author.into());
        Act {
            id,
            author,
            kind,
            old,
            new,
            targets,
            spared_by: Vec::new(),
            is_part: false,
            cuts_fields: false,
            is_by_field: false,
            is_by_field_in_doubt: false,
            sameness: Sameness::ByText,
            restated: Vec::new(),
            is_on_a_guess: false,
            keeps_records_sound: false,
            keeps_sides_current: false,
            keeps_undisputed_fields: false,
            checks_geometry_types: false,
            may_give_a_base: false,
            may_dispute_a_move: false,
            settles_lost_work: false,
            land_move: None,
            lot: LotRole::default(),
            may_carry_lost_work: false,
            seen_by_footing: Default::default(),
            is_format_1: false,
            doubt: None,
            was_put_back: false,
        }
    }

    /// The act as that doubt leaves it: it keeps its values, and withdraws nothing.
    pub fn doubted(self, doubt: Doubt) -> Act {
        let was_put_back = self.kind == Kind::PutBack;
        Act {
            doubt: Some(doubt),
            was_put_back,
            is_by_field: self.is_by_field_in_doubt,
            kind: Kind::Put,
            targets: Vec::new(),
            ..self
        }
    }

    /// Whether the key is just its new state, as long as nothing else is concurrent with it.
    pub fn is_plain(&self) -> bool {
        self.kind == Kind::Put && !self.adds_sides() && self.doubt.is_none()
    }

    /// Whether it adds sides to a conflict. A save that leaves the key in conflict does, with no mark: it
    /// neither writes nor replaces the sides that it kept.
    pub fn adds_sides(&self) -> bool {
        self.kind == Kind::Join || self.kind == Kind::Put && self.new.is_conflict() && !self.is_format_1
    }

    /// If it opened a conflict with a side that was made from an older value than the one it found: that value. A side
    /// that names commits is from an earlier conflict, which an undo has reopened.
    pub fn own_base(&self) -> Option<Option<Bytes>> {
        let (State::Settled(found), State::Conflict(sides)) = (&self.old, &self.new) else { return None };
        let is_new = self.adds_sides() && sides.iter().all(|side| side.commits.is_empty());
        sides.base().filter(|base| self.may_give_a_base && is_new && *base != found).cloned()
    }

    /// Whether it sets the record that it was made from against that record's absence.
    pub fn disputes_a_move(&self) -> bool {
        self.may_dispute_a_move
            && self.old == State::Settled(None)
            && self.own_base().is_some_and(|base| self.new.holds(&base))
    }

    /// The same act to the rules, without the sides that it merely kept. Each join records the whole conflict, so
    /// holding them all would take the square of their number.
    pub fn slimmed(self) -> Act {
        if !self.adds_sides() || self.is_format_1 {
            return self;
        }
        // Two stay, so that both states are still conflicts.
        let kept = Vec::from_iter(self.old.values().filter(|value| self.new.holds(value)).skip(2));
        Act { old: self.old.without(&kept), new: self.new.without(&kept), ..self }
    }

    /// The values that it gives the key. A withdrawal has one only to set against an edit of the land that it took away.
    pub(super) fn written(&self) -> Vec<Side> {
        let mut sides = if self.kind == Kind::Withdraw && !self.replaces_land() {
            Vec::new()
        } else {
            self.new.sides(None)
        };
        if self.adds_sides() && self.new.is_conflict() && !self.was_put_back {
            sides.retain(|side| !self.old.holds(&side.value));
        }
        let credit = |side: Side| Side::by(side.value, &self.author, self.id);
        // A conflict that 0.1 saved already names its authors.
        if self.is_format_1 && self.new.is_conflict() {
            sides
        } else {
            sides.into_iter().map(credit).collect()
        }
    }

    /// True only if the two have the same [`shown`](Act::shown) values.
    pub(super) fn was_shown_the_same(&self, other: &Act) -> bool {
        !self.adds_sides()
            && !other.adds_sides()
            && self.lot.is_screened == other.lot.is_screened
            && self.old == other.old
    }

    /// The values that its branch showed, and that it does away with.
    pub(super) fn shown(&self) -> Vec<Option<Bytes>> {
        let is_kept = |value: &Option<Bytes>| self.adds_sides() && self.new.holds(value);
        self.old.values().filter(|value| !is_kept(value)).cloned().collect()
    }
}
