//! Commits that a disk image made while it still ran Larch 0.2.
//!
//! Such a commit names no [`Stint`], so it must merge as it always did, even if its original took those saves back. The
//! first depot to merge it then joins the values that it replaced, in an ordinary commit of its own. It leaves alone
//! the writes that the original made too, until one of those is withdrawn.

use bytes::Bytes;
use itertools::Itertools;
use larch_history::{
    CommitId, HeldCommit, Ledger, Mark, Purpose, Sameness, Sight, State, Stint, Summary, Update, held,
    with_edit,
};
use larch_records::streams::batches;
use larch_store::{Batch, Session};

use super::HeadEdit;
use crate::Result;
use crate::tables::{INBOX, OLD_IMAGES, OLD_TWINS};

crate::tables::own_tables!();

/// What 0.2 gives two commits of one height only if they sealed the same saves.
fn start_of(made: &Summary) -> impl Eq + std::hash::Hash + use<> {
    (made.author.clone(), made.life, made.branch.clone(), made.first_saved())
}

fn is_of_release_0_2(held: &HeldCommit) -> bool {
    !held.commit.is_format_1() && !held.commit.rules.has::<Stint>()
}

/// A write-off is made beside the branch, and a stand-in beside the commit that it repeats.
fn seals_saves(held: &HeldCommit) -> bool {
    held.commit.writes_off.is_empty() && Purpose::of(&held.commit).originals().is_empty()
}

/// Notes the commits that may be an image's, now that `step` has made `ledger`. Of two that sealed the same saves,
/// that is the one which came later or was sealed later, since an image's clock may be behind.
pub(super) fn note(session: &Session, batch: &mut Batch, ledger: Ledger, step: &[HeldCommit]) -> Result<()> {
    let sight = Sight::new(session, step);
    let by_height = step.iter().filter(|it| is_of_release_0_2(it)).into_group_map_by(|it| it.id.height);
    for (height, arrivals) in by_height.into_iter().sorted_by_key(|(height, _)| *height) {
        let level = ledger.commits(session, &height.to_be_bytes()).map_ok(|(id, made)| (start_of(&made), id));
        let by_start = level.process_results(|all| all.into_group_map())?;
        for new in arrivals.into_iter().filter(|it| seals_saves(it)) {
            let twins = by_start.get(&start_of(&new.commit.summary)).into_iter().flatten();
            for &id in twins.filter(|id| **id != new.id) {
                let Some(twin) = sight.find(id)?.filter(|it| seals_saves(it)) else { continue };
                note_twins(&sight, batch, ledger, new, &twin)?;
                if is_of_release_0_2(&twin) && twin.commit.summary.sealed() >= new.commit.summary.sealed() {
                    note_twins(&sight, batch, ledger, &twin, new)?;
                }
            }
        }
    }
    let twins = OLD_TWINS.keys(session)?;
    for later in step.iter().filter(|it| !twins.is_empty() && !it.marks.is_empty()) {
        let targets = Mark::all_targets(session, later.marks)?;
        for &(_, image) in twins.iter().filter(|(original, _)| targets.contains(original)) {
            note_comparison(session, batch, image, later.id)?;
        }
    }
    Ok(())
}

/// Notes a commit that an image has merged, and that its original went on without.
pub fn note_undone_merge(batch: &mut Batch, merged: CommitId, original: CommitId) {
    OLD_TWINS.set(batch, &(original, merged), &());
    OLD_IMAGES.set(batch, &(merged, original), &());
}

fn note_twins(
    sight: &Sight,
    batch: &mut Batch,
    ledger: Ledger,
    image: &HeldCommit,
    original: &HeldCommit,
) -> Result<()> {
    let session = sight.session;
    OLD_TWINS.set(batch, &(original.id, image.id), &());
    for entry in ledger.purposes_since(session, original.ledger) {
        if let Some(later) = sight.find(entry?.0)?
            && Mark::all_targets(session, later.marks)?.contains(&original.id)
        {
            note_comparison(session, batch, image.id, later.id)?;
        }
    }
    note_comparison(session, batch, image.id, original.id)
}

/// A depot that is catching up leaves the two to the one that had them first.
fn note_comparison(session: &Session, batch: &mut Batch, image: CommitId, other: CommitId) -> Result<()> {
    if let Some(newest) = INBOX.keys(session)?.pop() {
        let seen = held(session, newest)?.ledger;
        if seen.has_merged(session, image)? && seen.has_merged(session, other)? {
            return Ok(());
        }
    }
    OLD_IMAGES.set(batch, &(image, other), &());
    Ok(())
}

impl HeadEdit<'_> {
    /// Gives each key that still shows a doubted write of a noted commit the value that it replaced, as another side.
    pub fn keep_sides_against_old_images(&mut self) -> Result<()> {
        let (session, ledger) = (self.session.clone(), self.head.mainline.ledger);
        // Each commit of a merge uncovers the writes of the one before it.
        for (image, other) in OLD_IMAGES.keys(&session)?.into_iter().rev() {
            if ledger.has_merged(&session, image)? && ledger.has_merged(&session, other)? {
                // Whoever withdrew only one of two twins that they had seen meant the other to stay.
                if !Sight::new(&session, &[]).saw(other, image)? {
                    self.keep_sides_against(&held(&session, image)?, &held(&session, other)?)?;
                }
                OLD_IMAGES.remove(&mut self.batch, &(image, other));
            }
        }
        Ok(())
    }

    fn keep_sides_against(&mut self, image: &HeldCommit, other: &HeldCommit) -> Result<()> {
        let session = self.session.clone();
        let mut twins = OLD_TWINS.keys(&session)?;
        twins.retain(|(_, twin)| *twin == image.id);
        let is_original = |id: &CommitId| twins.contains(&(*id, image.id));
        let is_by_field = image.commit.merges_fields;
        self.seal("")?;
        for writes in batches(image.change.updates(&session), Update::weight) {
            let (writes, mut states) = (writes?, Vec::new());
            let keys = writes.iter().map(|it| it.key.clone()).collect_vec();
            for (write, theirs) in writes.into_iter().zip(other.change.updates_of(&session, &keys)?) {
                let State::Settled(written) = &write.new else { continue };
                if Mark::of(&session, image.marks, &write.key)?.is_some_and(|it| it.depends_on_others()) {
                    continue;
                }
                let mark = Mark::of(&session, other.marks, &write.key)?;
                let targets = mark.as_ref().map_or(&[][..], Mark::targets);
                let mut replaced = write.old.values().cloned().collect_vec();
                if !is_original(&other.id) {
                    replaced.retain(|_| targets.iter().any(is_original));
                } else if let (Some(State::Settled(theirs)), []) = (theirs?.map(|it| it.new), targets) {
                    // Two whole values agree, or are in conflict already.
                    replaced.retain(|_| is_by_field);
                    replaced.iter_mut().for_each(|old| *old = with_shared_edits(old, written, &theirs));
                }
                let shown = self.head.working.state(&session, &write.key)?;
                let state = with_replaced(shown, &replaced, written, is_by_field, image.author());
                states.push(Ok((write.key, state)));
            }
            self.head.working = self.head.working.apply(&session, states.into_iter())?;
        }
        let id = image.id.short();
        self.seal(&format!("Keep the values that {id} replaced, since a disk image may have made it"))
            .map(drop)
    }
}

type Value = Option<Bytes>;

/// `old`, with the fields that both `one` and `other` changed in the same way.
fn with_shared_edits(old: &Value, one: &Value, other: &Value) -> Value {
    with_edit(old, &with_edit(other, one, old), other)
}

fn with_replaced(
    shown: State,
    replaced: &[Value],
    written: &Value,
    is_by_field: bool,
    author: &str,
) -> State {
    let without_it = |(side, earlier): (&Value, &Value)| match side == written {
        true => Some(earlier.clone()),
        false => is_by_field.then(|| with_edit(side, written, earlier)),
    };
    let sameness = if is_by_field { Sameness::ByValue } else { Sameness::ByText };
    let sides = shown.values().cartesian_product(replaced).filter_map(without_it).collect_vec();
    sides.iter().fold(shown, |state, side| match state.holds(&sameness.as_spelt_in(&state, side)) {
        true => state,
        false => state.joined(side, author),
    })
}
