# What a van does with a state that it can only guess

A van has mainline's values, and not their writers. So it cannot tell what withdrawing a merged write leaves. Six bugs came from
using that guess as a fact. `Guesses` now names those keys: the ones where a pending commit withdraws a write that the branch's ledger lists.

## Saving the guessed value

A commit holds only what differs, so this save had no place. The choices were:

- **Refuse it.** A put-back becomes a guess whenever mainline takes its target first, which on a serving van happens unasked. An app
  that saves a value twice would fail now and then, and a van could not save it all day. Kept only as the last resort.
- **Write it over mainline's value.** That replaces a write which the branch did not show.
- **Show the guess as a conflict.** Every revert on a van would then block plain saves.
- **A new rule for a write with equal states.** Depots that have not been upgraded would hold the van's whole day back.
- **A join, from any other value that the key has had.** Taken. A join replaces nothing, so its old state decides no value, and
  every release of format 2 merges it. The model found two readers that did believe that old state, `undo` and `cherry-pick`.

## Finding the keys

A field in the branch's head would have changed a stored layout. A cache in memory would leave each command to read every pending
commit. So each branch has a record of its withdrawing commits, which names the ledger and tips that it is for, and is rebuilt if it is stale.

## Depots

A depot holds every commit, so it gives a key's writers to the same `Window` that merges mainline. For `history` and `show` those are the
writers that had not seen the commit ([S31](bugs/S31-depots-tell-different-histories.md)). The version *at* a commit is still what its author had, so the two can differ.
