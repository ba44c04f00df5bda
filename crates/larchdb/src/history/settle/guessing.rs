//! Checking the guess on which a record was edited. A van cannot know all the fields that it has guessed wrongly.

use bytes::Bytes;

use super::{Act, Case, guessed_fields};
use crate::Result;
use crate::history::{Sight, State, Update};

/// Has each edit of a guessed record also write the fields that its branch showed wrongly, given what it had seen.
/// `acts` ascend, and come after `start`.
pub fn restate_wrong_guesses(sight: &Sight, start: Option<&State>, acts: &mut [Act]) -> Result<()> {
    let mut checked = None;
    for at in 0..acts.len() {
        let (earlier, act) = (&acts[..at], &acts[at]);
        checked = checked.filter(|_| act.targets.is_empty());
        if !act.is_on_a_guess {
            continue;
        }
        // A run of edits on one guess is checked once, or it would cost the square of its length.
        let ledger = sight.commit(act.id)?.commit.ledger;
        if let Some((first, its_ledger)) = checked
            && its_ledger == ledger
            && sight.saw(act.id, first)?
        {
            continue;
        }
        checked = Some((act.id, ledger));
        let mut seen = Vec::new();
        for other in earlier {
            seen.extend(sight.saw(act.id, other.id)?.then(|| other.clone()));
        }
        let truth = Case::new(sight, start, &seen).settle(|_| false)?.state;
        let save = Update { key: Bytes::new(), old: act.old.clone(), new: act.new.clone() };
        acts[at].restated.extend(guessed_fields(&truth, &save));
    }
    Ok(())
}
