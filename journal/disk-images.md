# Disk images: one rule of merging

**The problem.** A crew saves `x`, the disk is imaged, and the crew takes `x` back. The image has the same bytes that its original had, so it will send `x`.
Release 0.2 had the image ask its peers first, correct its own commit later, and had depots check commits as they arrived. Each patch covered one order or route,
and bred new bugs: [S41](bugs/S41-image-sends-old-saves-by-bundle.md), S54, S59, S60 and S64.

## The rule

A *stint* is what a branch does between two commits. Its first save draws an id. Each commit carries that id, fingerprints of the keys that a save
returned to their old value, and the commits whose merge was undone. Two commits with one author and id are *twins*. A write is *doubted* if:

1. a twin returned or put back that key, and did not write the same value; or
2. a commit that had not seen it withdraws its twin's write to that key; or
3. its author last said that its merge was undone, or ever said that a copy found it.

A doubted write keeps its value, but replaces and withdraws nothing. That depends only on the set of commits, so no order or route matters, and nobody waits for a peer.

## Rivals

Each was modelled on the same 20,000 histories.

| Rule | Wrong | Needless conflicts |
|---|--:|--:|
| None | 880 | 599 |
| Doubt every key that a twin saved, but for equal values | 179 | 1,244 |
| Doubt whatever a twin lacks | 178 | 1,451 |
| Rule 4, with equal writes of twins counted as one | 34 | 1,013 |
| **Rule 4** | **0** | **1,297** |

The second and third miss a take-back in a later commit, which clause 2 covers. An id for every save would spare some conflicts, but every van would upload them every night.

A copy that knows what it is still seals its saves as joins, since its original may never be heard from. It keeps the stint's id, and names its unsent merges as doubted.
With such copies the model had no wrong end in 60,000 random histories, nor in all 12,263 of up to five steps.

## On real programs

`python -m checks.forks` plays a history with true images, and then delivers what is unsent in every order, by link, by bundle and by carrier.

| Programs | Histories | Endings | Histories that differ from the model |
|---|--:|--:|--:|
| Release 0.2, on the known histories: `--histories 0` | 17 | 105 | 11 |
| Rule 4: `--histories 200 --seed 100000` | 217 | 2,487 | 0 |
| The same, with the other crew and the carrier on 0.2: `--old OLD_LARCH --histories 60 --seed 1000` | 77 | 744 | 0 |

## What failed

- **One record of all pairs of twins.** Every step read and wrote it whole.
- **An index of pairs.** It grew as the square of a stint's commits, which a van that starts each day from one image would feel. Twins are now indexed by their stint,
  and a write is compared only with those that may have taken its key back. The 44th restore of one image costs a depot 177 counted steps, and the 20th costs 81.
  Time is still quadratic if many twins each have marks, or list every key.
- **An id that was only random.** With a constant source of randomness, every commit was a twin of every other. The id now covers the stint's place in history too.

## Costs

| | |
|---|---|
| Upload | 13 bytes for a commit, and 4 for each returned key. Past 2,048 keys the list stands for every key |
| A save after a stint's first | One diff, and one lookup for each key that it changes |
| A depot | One pass over all commits after a clone or an upgrade. Then it reads a step's commits, and those of their authors that they had not seen merged |

## Earlier releases

Their commits name no stint and are never doubted as twins, so they merge as they did. Saves that are found at an upgrade take an id from their place in history,
and list every key. The commits that a 0.2 copy had yet to correct are named as doubted. Release 0.2 noted that a merge was undone but not which,
so the next commit names every local commit that is not merged. One that is merged later is named again, and is then ordinary.
