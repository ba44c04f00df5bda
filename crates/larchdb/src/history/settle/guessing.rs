//! Checking the guess on which a record was edited. A van cannot know all the fields that it has guessed wrongly.

use bytes::Bytes;
use itertools::Itertools;
use larch_tree::Hash;

use super::{Act, Case, guessed_fields};
use crate::Result;
use crate::history::{CommitId, Sight, State, Update};

/// Has each edit of a guessed record also write the fields that its branch showed wrongly, given what it had seen.
/// `acts` ascend, and come after `start`.
pub fn restate_wrong_guesses(sight: &Sight, start: Option<&State>, acts: &mut [Act]) -> Result<()> {
    let mut run: Option<Run> = None;
    for at in 0..acts.len() {
        let (earlier, act) = (&acts[..at], &acts[at]);
        if let Some(run) = &mut run
            && run.goes_on_with(sight, act)?
        {
            continue;
        }
        if !act.is_on_a_guess {
            continue;
        }
        let (mut seen, mut unseen) = (Vec::new(), Vec::new());
        for other in earlier {
            if sight.saw(act.id, other.id)? { seen.push(other.clone()) } else { unseen.push(other.id) }
        }
        run = Some(Run { last: act.id, ledger: sight.commit(act.id)?.ledger.hash(), unseen });
        // A doubt does not make a guess wrong. Restating the doubted field would settle its conflict unasked.
        seen.iter_mut().for_each(|other| other.doubt = None);
        let truth = Case::new(sight, start, &seen).settle(|_| false)?.state;
        let save = Update { key: Bytes::new(), old: act.old.clone(), new: act.new.clone() };
        let guessed = guessed_fields(&truth, &save, act.sameness);
        acts[at].restated.extend(guessed);
    }
    Ok(())
}

/// Edits on one guess, each of which had seen only what the one before had, and that one. Only the first is checked,
/// or the run would cost the square of its length.
struct Run {
    last: CommitId,
    ledger: Hash,
    /// The acts so far that its edits had not seen.
    unseen: Vec<CommitId>,
}

impl Run {
    /// Takes note of the next act, and says whether that belongs to the run.
    fn goes_on_with(&mut self, sight: &Sight, act: &Act) -> Result<bool> {
        let news = self.unseen.iter().map(|&other| sight.saw(act.id, other));
        let belongs = act.is_on_a_guess
            && sight.commit(act.id)?.ledger.hash() == self.ledger
            && sight.saw(act.id, self.last)?
            && !news.process_results(|mut seen| seen.contains(&true))?;
        if belongs {
            self.last = act.id
        } else {
            self.unseen.push(act.id)
        }
        Ok(belongs)
    }
}
