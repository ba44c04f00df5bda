//! The saves that a revert takes, which its commits' changes do not show.

use itertools::Itertools;
use larch_history::{Change, CommitId, HeldCommit, Mark, SaveSpan, SavedWrite};
use larch_tree::{KeyRange, Tree};

use crate::replica::HeadEdit;
use crate::replica::review::{Effect, Load};
use crate::{Error, Result};

const KEYS_PER_LOOK: usize = 4096;

#[derive(Default)]
pub(super) struct Losses {
    /// The keys that lose a value which a later save of the same commit had replaced.
    pub earlier_saves: u64,
    /// The last saves to those keys.
    replacing: Option<SaveSpan>,
    /// The keys that keep the value of a later save.
    pub rewritten: u64,
    /// What the earlier saves that now stand do to their keys.
    uncovered: Load,
    pub writes: Vec<SavedWrite>,
}

impl Losses {
    /// What those `marks` take of the `targets`. It has the `writes` only if asked to `list` them.
    pub fn of(edit: &HeadEdit, targets: &[HeldCommit], marks: [Tree; 2], list: bool) -> Result<Losses> {
        let (session, mut losses) = (&edit.session, Losses::default());
        for target in targets.iter().filter(|it| list || !it.saves.is_empty()) {
            for writes in
                target.key_writes(session, KeyRange::ALL)?.filter_ok(|it| list || it.saves.len() > 1)
            {
                let writes = writes?;
                let marks: Vec<_> =
                    marks.iter().map(|&it| Mark::of(session, it, &writes.key)).flatten_ok().try_collect()?;
                let standing = writes.standing_despite(&marks);
                if standing == writes.saves.len() {
                    losses.rewritten += u64::from(marks.iter().any(|it| it.targets().contains(&target.id)));
                } else if let kept = writes.state_after(standing)?
                    && kept != writes.old
                    && writes.old.value().is_some()
                {
                    let effect = if kept.value().is_some() { Effect::Overwrites } else { Effect::Deletes };
                    losses.uncovered = losses.uncovered.plus(effect.into());
                }
                let earlier = (standing + 1..writes.saves.len()).map(|it| writes.state_after(it));
                let is_lost = |state: larch_history::State| state.value().is_some() && state != writes.old;
                if earlier.process_results(|mut all| all.any(is_lost))? {
                    losses.earlier_saves += 1;
                    let last = writes.saves.last().map(|&it| SaveSpan { first: it, last: it });
                    losses.replacing = losses.replacing.into_iter().chain(last).reduce(SaveSpan::joined);
                }
                let named = writes
                    .saves
                    .iter()
                    .filter(|&&save| list && marks.iter().any(|it| it.withdraws(target.id, save)));
                losses.writes.extend(writes.listed(&named.copied().collect_vec())?);
            }
        }
        losses.writes.sort_by(|left, right| left.key.cmp(&right.key));
        Ok(losses)
    }

    /// Review judged only what the commits came to. So a slip that a later save had repaired must not come in unasked.
    pub fn require_no_slip_uncovered(&self, edit: &HeadEdit) -> Result<()> {
        let (Load { deleted, overwritten, .. }, policy) = (self.uncovered, edit.replica.review().policy()?);
        if !edit.replica.is_depot() || !policy.may_hold(self.uncovered, edit.head.working.contents.len()) {
            return Ok(());
        }
        Err(Error::Invalid(format!(
            "without those saves, earlier ones would delete {deleted} keys and overwrite {overwritten}. That is over the \
             fleet's limit, and nobody has reviewed it. Name the earlier saves too, or revert fewer keys"
        )))
    }

    /// Somebody who reverts some keys of a commit is after one slip, and may not know of the work beneath it.
    pub fn require_no_earlier_saves(&self, edit: &HeadEdit, commit: CommitId) -> Result<()> {
        let Some(replacing) = self.replacing else { return Ok(()) };
        let (id, last) = (commit.short(), edit.retained(commit)?.save_log(&edit.session)?.count() - 1);
        Err(Error::Invalid(format!(
            "commit {id} saved {} of those keys more than once, and this would drop their earlier values too. Look with \
             `larch show {id} --saves`, and name the saves that are to go: `--saves {replacing}` has the last write to each \
             of those keys, and `--saves 0-{last}` takes all",
            self.earlier_saves
        )))
    }
}

/// At how many keys the revert that made that `change` leaves the very value that its `marks` withdraw. Some other commit
/// has then written it too, as when a device saved its edits again.
pub(super) fn still_shown(edit: &HeadEdit, marks: Tree, change: Change) -> Result<u64> {
    let (session, mut count) = (&edit.session, 0);
    for batch in &marks.range(session, KeyRange::ALL).chunks(KEYS_PER_LOOK) {
        let (keys, marks): (Vec<_>, Vec<_>) = batch.try_collect()?;
        for (key, mark, _) in
            itertools::izip!(&keys, marks, change.touches(session, &keys)?).filter(|it| !it.2)
        {
            let Mark::Withdraw(targets) = Mark::read(&mark) else { continue };
            let mut writes = Vec::new();
            for id in targets {
                let change = edit.retained(id)?.change;
                writes.extend(
                    change.updates_of(session, std::slice::from_ref(key))?.next().transpose()?.flatten(),
                );
            }
            // Writes that cancel out leave nothing for another commit to repeat.
            if let Some((first, last)) = writes.first().zip(writes.last()) {
                count += u64::from(first.old != last.new && last.new == change.after.state(session, key)?);
            }
        }
    }
    Ok(count)
}
