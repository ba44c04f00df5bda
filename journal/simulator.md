# What the simulator found

Sync had passed a handful of tests over real sockets. We did not know whether it survived faults, so we built a seeded
simulator around the production code ([its guide](../testing/simulator/README.md)). Of its first 200 seeds, 6 failed.

## Design

**The model learns by watching.** A model that predicted when a node seals or merges would be a second implementation of
the pacing. So the simulator reads a replica after each turn that synced its disk, and asks only whether the move was
allowed. What a commit saw is the set that was on its branch before; what it wrote is the saves that were acknowledged.

**Jobs must take time.** At first blocking work ran in place, so nothing could overtake it. `larch_net::simulate_work` now
runs a job as a task with random waits on either side, which outlives its caller as a thread does. We expected a crop of
races from that. It brought none in the product, and two in the simulator, which had assumed that it saw every commit at once.

**Links are not reset when the faults end.** A commit that is never asked for again, or a peer that is given
up on, is state on a link that stays up. Reconnecting would hide it.

**Tokio's `watch` channel cannot replay.** It spreads its waiters over eight lists at random, so tasks wake in a random
order. The node uses `Notify` instead. Two runs of 2,000 seeds then gave one fingerprint.

A seed costs about 60 ms of CPU. The profile is flat; Ed25519 is the largest part, at about a quarter.

## Bugs

None lost an acknowledged save. One broke the promise that order does not matter, and one gave a branch a wrong view. The
rest stopped a replica for good, or made it spin. Rates are from the run that first showed each.

| Bug | Seeds | Fix | Kept as |
|---|---|---|---|
| A van spun on a peer whose link had just closed | 12 in 972 | `2522f0f` | the sample |
| A depot in its first copy did not count its own mainline as reached, and adopted one head in a loop | 2 in 200 | `0a9a6cd` | the sample |
| A peer's passing disk error looked like a refusal, so its commit was never asked for again | 1 in 200 | `0a9a6cd` | script |
| A cloned depot kept offering the signature of a since retired one. Vans ignored it, and `sync` said that all was the same | 1 in 972 | `2522f0f` | script |
| Our fix for that made a retired depot sign its own head in a loop | 1 in 4,000 | `2522f0f` | not kept |
| A one-shot sync between depots waited for ever on a mainline that had been collected | 1 in 972 | `2522f0f` | not kept |
| A van told applied steps from queued ones by its retained mainlines, so a collection left it waiting on an old step | 1 in 4,000 | `5ae9e4f` | script |
| Retiring a depot locked out the vans whose certificates it had just renewed | 6 in 16,000 | `64a9432` | script |
| Mainline moved as a depot's clone ended, which left a depot without a change, unable to merge | 1 in 12,000 | `af42659` | a check after every clone |
| A depot's clone that was ahead of its restored source failed for ever | 7 in 12,000 | `af42659` | script |
| Our fix for that left fetched commits outside the inbox | 1 in 12,000 | `815d189` | not kept |
| With a commit in the middle of a chain written off, the same commits gave two mainlines | 1 in 8,000 | `5c39e13` | script |
| A van moved back to the mainline on which a commit was written off, and stayed there | 1 in 8,000 | `5c39e13` | not kept |
| A branch applied the commits behind a written-off one but left them out of its tips, so its log and contents disagreed | 3 in 100,000 | `28c6078` | not kept |

Six scripts fail when their fixes are taken out. We tried several scripts for the clone's race and none reproduced it. Those
marked "the sample" showed in about 1 seed in 100, so the 240 seeds of the tests will probably meet them. Those marked
"not kept" are found again only by long runs.

The last was all that the first run of 100,000 seeds found. The second, after its fix, found nothing.

A later run of 100,000 found one that did damage acknowledged saves. Sealing a log cuts the file at its footer, and a failed fsync lost that cut.
The next seal saw the right size and did not cut again, so after a power loss the segment ended in zeros. The cut is now always made (`39c8e6f`),
and a test of the store fails without it. It took one seed in 100,000, and the first two such runs had missed it.

The order bug deserves a note. In a chain M, L, C with L written off, a depot that happened to hold L looked through it and
saw that C had replaced M's write. A depot without L could not, and reported a conflict. Sight now stops at whatever the
ledger has written off, held or not. When L turns up, the keys of its ancestors are settled again against all writers.
Listing every ancestor in each commit would also work, but grows with the square of an offline chain.

Counting paths showed a waste too: a depot that was behind got changes patched against mainlines that it lacked, and then
again whole. That was 3.1 fetches a seed, and is now 1.2 (`b9eb663`).

## The checks can fail

Each guard was taken out in turn, and a run of seeds from 0 was repeated.

| Taken out | Seeds that failed | Caught by |
|---|---|---|
| The root check of a commit's change | 12 of 3,000 | `LatestWrites`: a value that nobody wrote |
| The root check of a step | 0 of 3,000 | nothing: the pieces' hashes stop a bad relay first |
| The pieces' hashes | 6 of 3,000 | `Converges` only: the root checks kept the data right |
| Both | 24 of 3,000 | `Converges` 10, `LatestWrites` 7, `OrderIsIrrelevant` 4, `HeadsAreWhole` 2, `SavesSurvive` 1 |
| A van never moves to a mainline that lacks its commits | 136 of 1,000 | `CommitsStay` |
| History in the merge: a write passes if mainline holds its old value | 146 of 1,000 | `LatestWrites` 145, `OrderIsIrrelevant` 1 |
| The log's fsync | 543 of 1,000 | `HeadsAreWhole` 516, `SavesSurvive` 15, `CommitsStay` 12 |
| A bundle's last step waits for the end of the file | 3 of 2,000 | `BundlesDeliver` |
| The check that a bundle ends where it should | 195 of 2,000 | `BundlesDeliver` |
| A reply brings mainline to a van that is one commit behind | 30 of 2,000 | `BundlesDeliver` |
| A van waits for two depots before it drops a change | 3 of 3,000 | `ChangesAreKept` |

Bundles were added later, and their first 18,000 seeds found no bug.

The last row is a weak spot: few seeds get as far as a van dropping its own change while depots disagree.

## Where the model was wrong

- We required a branch's view to be exact whenever its commits had seen all of its mainline. It is exact only if they
  were made on that very mainline. Otherwise it goes by values, and can show a side that a depot will drop.
- A save whose fsync failed can take effect a minute later, with the next write of any kind. The fleet may therefore
  settle twice.
- A van that has merged a revoked crew's commit keeps it on its branch, and no depot takes it until the van commits on top.
- We required a branch that has gained a commit to have no saves. An undo of a sealed save makes both in one step: a commit
  withdraws the keys that go back to their state before that save's commit, and the others are saved. The simulator's crew commits
  them next, which hid this until the power failed in between (seeds 3812 and 5440 at `6e6a1b9`). Both branches showed exactly the state before the undone save.

## Earlier long runs

10,000 fresh seeds from 18,000,000 ran for 263 simulated hours, and two failed: [one on a needless download](bugs/N86-a-van-downloads-what-a-bundle-brought.md),
and [one on a wrong check](bugs/N87-the-simulator-misjudged-a-restated-side.md). Both are fixed.
Of 3,000 more from 19,000,000 at a4014a3b, 82 streamed a step and passed, and two others failed. [One is fixed](bugs/N89-a-depot-fetches-a-commit-that-it-has.md) and [so is the other](bugs/N90-a-van-cannot-show-a-commit-after-a-write-off.md).
With `--custody`, all 2,000 seeds from 17,000,000 passed. With `--outages`, all 300 seeds from 1,000 passed. A thousand seeds take about 100 s on 5 threads of a shared 32-core AMD EPYC machine.

The longest run, which the table counts, was of 0.1, with fewer kinds of fault.

Seeds 0 to 99,999 at `19733df`, on 16 threads of a shared AMD EPYC machine, took 281 s for 2,066 simulated hours, 864,000 commits and
812,000 mainlines, of which 300,000 had conflicts. **One failed,** on a bug in the store that `39c8e6f` fixes.

| Fault | Times | Path | Times |
|---|--:|---|--:|
| Power loss | 197,967 | A depot replays another's step | 546,029 |
| of those: in recovery, collection, a bundle command | 14,645, 19,605, 13,080 | Depots compare ledgers | 163,215 |
| Failed write or fsync | 178,010 | A direct step is built | 148,379 |
| Full disk (commands that it refused) | 57,296 (19,253) | Trees are compared, for want of steps | 29,850 |
| Cut at a chosen byte | 70,253 | A van keeps a forked mainline on the side | 26,599 |
| Partition, pause, kill | 81,319, 57,083, 57,787 | Merged commits are offered again | 89,716 |
| Slow machine | 57,337 | A van tries another depot, and moves | 55,171, 9,081 |
| Altered message | 59,845 | A van merges another crew's branch | 34,237 |
| Damaged bundle | 43,260 | A bundle is applied, or seeds a clone | 260,670, 25,077 |
| Van, depot restored from a copy | 34,872, 26,653 | A van takes back its own later commit | 3,149 |
| Van, depot given an empty disk | 17,935, 9,164 | A van drops its own change | 4,816 |
| Van revoked, depot retired | 27,616, 9,372 | Seeds in which a commit was lost for good | 3,255 |
| Clock jump | 81,742 | Write-offs: of lost commits, in haste | 3,483, 1,393 |

## Two oracles that were wrong

**A rejection that leaves an earlier save.** A crew saved a key, and deleted it before a commit. The oracle took the rejection for a revert, and so wanted the value from before that commit.
It now keeps the last value that the crew saved, and requires that one. In a version that has the rejection, the target's write counts as that value, and whoever replaced the write has replaced it too.
Taking the kept value for a write by the depot was dropped on paper: it would conflict with a crew that wrote over the accepted deletion. The code for saves that a van gave back is gone, since no van does that now.

**A save that needs no commit** (`--arrears`, seed 350). A van merged a local edit of one field, and showed a record that mainline would dispute. The crew saved that very record, and Larch made no commit.
The oracle wanted a commit with that whole value. But the pending edit already makes it a side, as the crew model confirms for the same steps.
The oracle now allows that only if mainline's value alone would be wrong and the conflict right. It then requires the side on every mainline that has just those writes.

## Searches of fresh seeds

Each row is of seeds that had guided no fix. The last row of the first table is of 0.3.0.

### The simulator

The aim is 10,000 [seeds](../testing/simulator/README.md) in which every night ends. **It is missed,** by one seed.

```sh
cargo run --release -p larch-simulator -- --from 22000000 --seeds 7000
```

| From seed | Seeds | Simulated hours | Failures |
|--:|--:|--:|---|
| 21000000 | 6,000 | 160 | None |
| 22000000 | 7,000 | 191 | [One false alarm](bugs/N105-the-simulator-wanted-quiet-before-a-ruling.md) |
| 31000000 | 10,000 | 272 | [One depot ends on another mainline](bugs/S160-what-the-releases-searches-found.md), not traced |

Since that release, 10,000 more from seed 640000000 gave [13 reports](bugs/N723-the-simulator-misjudges-a-revoked-depots-word.md). None was of a lost value, or of a night that did not end.
A second search, from 641000000, was stopped after at least 3,600 seeds. [One of its nights did not end](bugs/N725-a-commit-waited-for-nothing.md).

Of 300 seeds of `--review` from 720000000, three are [false alarms](rejecting-a-span-of-saves.md#false-alarms-of-the-simulator).

The first 80 seeds, and at least six each of `--custody`, `--outages`, `--devices` and `--review`, gave the same fingerprints on one core, on eight,
and on three with the process stopped for three quarters of the time.
