# Holding a crew's slip before mainline

## The problem

In a trial of 0.2, a crew's 100,000 deletions reached another depot's van in 4.6 s. Reverting them also took the 500 good edits of that commit, and the crew was never told.
Depots merge with no leader and may be cut off, so a hold cannot be a lock. Each depot must judge alone, and all must still agree.

## Decisions

| Question | Chosen | Not built, and why |
|---|---|---|
| Where a held commit waits | In the inbox, with a record beside it | Among the barred commits. Those give way to a full disk, get no receipt, and are not sent back to a restored van |
| When it is judged | Afresh before every step, from all that is here | Once, as it arrives. The crew's undo or another depot's rejection may come later, and the order would then matter |
| A day's total | The depot adds up the author's commits that this one had seen | A total that the van signs. Vans of 0.2 sign none, and a van cannot know which of its local branches will be merged |
| Finding those commits | One running bound for each author. History is read only when that passes a limit | An index with a record for each commit, which every ordinary commit would pay for |
| A rejection | A depot's commit of marks alone, made beside `main` | A commit on `main`. A rejection of one range waits behind the rest, so `main` would show the wipe and wait too |
| Another depot's word | Its whole ledger, once all of that can merge here | Commit by commit, as for barred ones. The wipe is lower than its rejection, so it can arrive first and merge alone |
| Telling the crew of a rejection | The ledger entry says whose work it was | A message from the depot, which a van that hears only from neighbours would never get. A device has no ledger, so whoever serves it tells it |

A commit names a ledger too, and that vouches for what it lists. Otherwise a van that came from an accepting depot would wait at one that is cut off. No depot signs that ledger, so it does not count for a member whose work is all held.

## What was wrong at first

- **Good edits after a wipe.** If rejected deletions stay in the day's total of edits, ten ordinary edits after a wipe of 100,000 are held, and `reject` takes them too.
  So deletions that pass a limit by themselves were left out of that total.
- **That let too much through.** In 5 of 4,000 histories of the crew model, part of a wipe was withdrawn and the rest merged uncounted. Such deletions now count if they stand.
- **Guessing where another depot started afresh.** An acceptance is not passed on, so a depot took any vouched commit that it would have held for an accepted one.
  In 3 of 600 histories that restarted the totals too late, and a further deletion got through. It now does so only for a commit that passes a limit by itself.
  Depots now also tell each other where totals started afresh: see [R2](bugs/R2-another-depot-does-not-start-the-totals-afresh.md). With that, none of 1,500 histories failed.
- **Rejecting a revert.** A withdrawal was final, so a rejection could do nothing to one. It now cancels it. A write made in between had not seen the reverted value, so nothing is buried by it, and the two conflict.

With these, none of 4,000 histories failed (`larch-model --review --seeds 4000`). In 111 a withdrawal was rejected, and in 43 one depot accepted what another rejected.

## Cost

Processor seconds for a depot with 400,000 keys to apply four vans' bundles, each of 50 commits of 200 edits. The three cases ran in turn, in a build at the tests' level of optimisation, on a busy machine.

| Policy | Three runs |
|---|---|
| Off | 1.71, 1.69, 1.72 |
| The default | 1.69, 1.69, 1.71 |
| The default, with a fifth van's 100,000 deletions held | 1.66, 1.69, 1.71 |

Whole nights, by `larch-fleet --vans 6 --keys 500000 --edits 2000` (2.4% of the keys a day), in an optimised build on three cores of a busy machine. A wrapper around `larch` set the policy after the import, and the two cases ran in turn.

| Policy | Worst van's night, in seconds | The depot's processor seconds |
|---|---|---|
| Off | 3.14, 3.16, 3.30 | 1.65, 1.59, 1.60 |
| The default | 2.90, 3.22, 3.23 | 1.53, 1.60, 1.65 |

The running bounds are kept even when the policy is off, so their cost is in neither comparison. [A count of samples](figures-of-earlier-builds.md#what-they-add-to-the-night) includes it.

## In the simulator

None of 240 seeds of `larch-sim --review`, from 100, failed. In 64 of them one depot accepted what another rejected, and in 34 two depots rejected one commit.
The first run stalled in one seed of 60, through the simulator's own fault: its operator never decided at a depot whose disk had once been made to fail.

## Limits

- A commit counts for the date of its last save. So a van seals its busy days apart: see [R1](bugs/R1-weeks-of-work-count-for-one-date.md).
- An author that is over a limit costs a scan of the ledger back to its first commit of that day, each time that more of its work merges.
- A depot keeps bounds for an author's last four dates. A commit of an older date is judged without that date's merged work.
