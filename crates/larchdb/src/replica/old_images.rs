//! Commits that a disk image made while it still ran Larch 0.2.
//!
//! Such a commit names no [`Stint`], so it must merge as it always did, even if its original took those saves back. The
//! first depot to merge it then joins the values that it replaced, in an ordinary commit of its own.

use itertools::Itertools;
use larch_store::{Batch, Session};

use super::HeadEdit;
use crate::Result;
use crate::history::{
    HeldCommit, Ledger, Mark, Purpose, Sight, State, Stint, Summary, Update, held, with_edit,
};
use crate::streams::batches;
use crate::tables::{INBOX, OLD_IMAGES};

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
    let by_height = step.iter().filter(|it| is_of_release_0_2(it)).into_group_map_by(|it| it.id.height);
    for (height, arrivals) in by_height.into_iter().sorted_by_key(|(height, _)| *height) {
        let level = ledger.commits(session, &height.to_be_bytes()).map_ok(|(id, made)| (start_of(&made), id));
        let by_start = level.process_results(|all| all.into_group_map())?;
        let sight = Sight::new(session, step);
        for new in arrivals.into_iter().filter(|it| seals_saves(it)) {
            let twins = by_start.get(&start_of(&new.commit.summary)).into_iter().flatten();
            for &id in twins.filter(|id| **id != new.id) {
                let Some(twin) = sight.find(id)?.filter(|it| seals_saves(it)) else { continue };
                if was_merged_elsewhere(session, [new, &twin])? {
                    continue;
                }
                OLD_IMAGES.set(batch, &new.id, &());
                if is_of_release_0_2(&twin) && twin.commit.summary.sealed() >= new.commit.summary.sealed() {
                    OLD_IMAGES.set(batch, &id, &());
                }
            }
        }
    }
    Ok(())
}

/// A depot that is catching up leaves such twins to the one that had them first.
fn was_merged_elsewhere(session: &Session, [one, other]: [&HeldCommit; 2]) -> Result<bool> {
    let Some(newest) = INBOX.keys(session)?.pop() else { return Ok(false) };
    let seen = held(session, newest)?.ledger;
    Ok(seen.has_merged(session, one.id)? && seen.has_merged(session, other.id)?)
}

impl HeadEdit<'_> {
    /// Gives each key that still shows the write of a noted commit the value that it replaced, as another side.
    pub(crate) fn keep_sides_against_old_images(&mut self) -> Result<()> {
        let session = self.session.clone();
        for id in OLD_IMAGES.keys(&session)? {
            if !self.head.mainline.ledger.has_merged(&session, id)? {
                continue;
            }
            self.seal("")?;
            let image = held(&session, id)?;
            for writes in batches(image.change.updates(&session), Update::weight) {
                let mut states = Vec::new();
                for write in writes? {
                    if Mark::of(&session, image.marks, &write.key)?.is_none_or(|it| !it.depends_on_others()) {
                        let shown = self.head.working.state(&session, &write.key)?;
                        let state = with_replaced(shown, &write, image.commit.merges_fields, image.author());
                        states.push(Ok((write.key, state)));
                    }
                }
                self.head.working = self.head.working.apply(&session, states.into_iter())?;
            }
            self.seal(&format!(
                "Keep the values that {} replaced, since a disk image may have made it",
                id.short()
            ))?;
            OLD_IMAGES.remove(&mut self.batch, &id);
        }
        Ok(())
    }
}

fn with_replaced(shown: State, Update { old, new, .. }: &Update, is_by_field: bool, author: &str) -> State {
    let State::Settled(written) = new else { return shown };
    let without_it = |(side, earlier): (&Option<_>, &Option<_>)| match side == written {
        true => Some(earlier.clone()),
        false => is_by_field
            .then(|| with_edit(side, written, earlier))
            .filter(|it| *it != with_edit(side, written, written)),
    };
    let sides =
        shown.values().cartesian_product(old.values().collect_vec()).filter_map(without_it).collect_vec();
    sides.iter().fold(shown, |state, side| state.joined(side, author))
}
