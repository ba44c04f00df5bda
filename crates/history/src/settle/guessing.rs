//! Checking the guess on which a record was edited. A van cannot know all the fields that it has guessed wrongly.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::Itertools;
use larch_records::work;
use larch_tree::Hash;

use super::{Act, Case, guessed_fields};
use crate::{CommitId, Result, Sight, State, Update};

/// Has each edit of a guessed record also write the fields that its branch showed wrongly, given what it had seen.
/// `acts` ascend, and come after `start`.
pub fn restate_wrong_guesses(sight: &Sight, start: Option<&State>, acts: &mut [Act]) -> Result<()> {
    let mut run: Option<Run> = None;
    // For each edit whose guess was right, the places of the acts that it had seen.
    let mut sound = BTreeMap::<usize, Vec<usize>>::new();
    for at in 0..acts.len() {
        let (earlier, act) = (&acts[..at], &acts[at]);
        let is_sound_on = |truth: &State| {
            act.is_plain() && !act.may_carry_lost_work && !truth.is_conflict() && *truth == act.old
        };
        if let Some(run) = &mut run
            && run.goes_on_with(sight, act)?
        {
            let last = std::mem::replace(&mut run.place, at);
            if let Some(mut seen) = sound.remove(&last).filter(|_| is_sound_on(&earlier[last].new)) {
                seen.push(last);
                sound.insert(at, seen);
            }
            continue;
        }
        if !act.is_on_a_guess {
            continue;
        }
        let (mut seen, mut unseen) = (Vec::new(), Vec::new());
        for (place, other) in earlier.iter().enumerate() {
            if sight.saw(act.id, other.id)? { seen.push(place) } else { unseen.push(other.id) }
        }
        run = Some(Run { last: act.id, place: at, ledger: sight.commit(act.id)?.ledger.hash(), unseen });
        let truth = match seen.split_last() {
            // A plain edit of the true record leaves just what it wrote.
            Some((last, rest)) if sound.remove(last).is_some_and(|it| it == rest) => {
                earlier[*last].new.clone()
            }
            _ => {
                work::note(seen.len());
                // A doubt does not make a guess wrong. Restating the doubted field would settle its conflict unasked.
                let seen = seen.iter().map(|&it| Act { doubt: None, ..earlier[it].clone() }).collect_vec();
                Case::new(sight, start, &seen).settle(|_| false)?.state
            }
        };
        if is_sound_on(&truth) {
            sound.insert(at, seen);
        }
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
    /// Where that is among the acts.
    place: usize,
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
