# Serving before history

This was first built in commit 55e04429, and not released. The last section says what was taken from it.

**Problem.** A new depot's clone took 21 times a van's: 320 s at 3 million commits, and four days by projection at ten years. It did nothing until the end.
A restored depot was worse, since it fetched and merged each commit. Three things had put the work off: a merge can need any old commit, a night's commits
need a whole day's index, and a depot that announces a mainline counts as a copy of it.

## What must come first

| Option | Why, or why not |
|---|---|
| Mainline and a day of commits, with an index that has a hole | A day is a million commits. Every search needs a second rule for the hole, and a van that was away for two days can merge nothing |
| Mainline alone, asking a peer for each key's writers | A round trip inside the merge, and nothing merges once the peer is gone |
| Mainline alone, following as a van does | It cannot lead |
| **Mainline and a copy of the source's indexes** | They added a tenth to the bytes of a van's clone at 33,000 commits. The depot then knows exactly which commits it needs, and for an uncontested write that is none |

With the last, all old history is read through one function, `COMMITS.get`. It fails for a commit that has yet to come, with an error of its own, since several callers
take the error for a missing commit as an answer. About ten callers only save bytes or time by a commit, and those ask `if_here`. So a caller that was overlooked refuses, and never lies.
Two things are not found by id, and come with the indexes: twins, and rejections.

## The model

It is an argument, which the simulator then checks with the crew model's oracle. Let a depot have a ledger L, whole indexes for L, and some of L's commits.

1. A merge is a function of the indexes and of the commits that it reads. If no read fails, it has read what a whole depot would, and gives the same mainline.
2. Mainline depends on the set of commits and not on their order. So putting one off, with its descendants, changes no later result.
3. A leap goes only to a ledger that includes L. So it loses no commit, and equals some series of merges.
4. Vans give up second copies on the word of two depots. None is signed by or about a depot in arrears, so no fewer copies exist than if it did not.

The simulator broke the fourth on its first seed: a clone had been counted as a second depot before it had any commit.

A commit that is put off simply *waits* for the old one, as for any missing commit. So `status`, the exit code of `sync` and the search among vans needed nothing new.
A failed step does not say whose fault it was, so it is halved until one commit is left.

Larch 0.3 cannot be told not to count a depot. The head therefore travels in a field that it skips. A new ability in the greeting would have cost every van's link its bytes.

## The cost of trust

A depot that leaps takes another's word for a mainline, as vans and clones always did. Before, a running depot checked every step by merging it. A stolen depot could now
mislead an honest one by claiming to be far ahead. Depots were already fully trusted, and checking would mean merging every commit, which is the cost to be avoided.

## The rest

A copied pack's commits are not checked against their ids as they arrive. That was a third or more of the old cost, the source checked them as it packed, and every read checks them again.

At 303,000 commits, with both ends on 3 cores of a loaded machine and the stores in memory, each commit took:

| | Time | Processor time of both ends |
|---|--:|--:|
| In batches, checked and indexed again (an earlier run, on 4 cores) | 100 µs | |
| Packs and tiers as stored nodes, and each ledger as changes (one run, under the profiler) | 13 µs | 36 µs |
| Also ledgers as recipes (three runs, of a differently optimised build) | 8.7 µs | 23 µs |

The first load is most of the remaining time at that size. With one request in flight while there was other work, syncs beside it took a median of 54 ms against 47,
but in an old fleet that never rested it had not come after three minutes. So it has full speed for one second in four.

## Wrong guesses and dead ends

- **A backup should be refused.** A lone new depot would then have none for hours, or for ever. It is made, and the command then fails.
- **Syncs with a depot in arrears took 3 s, so history seemed to be in the way.** It only followed, and its leader allows a small step every 3 s after the first 40.
- **Dates can be fetched until a page is empty.** A source that keeps merging never gives an empty one, and the clone never ended. A page now says that it is the last.
- **Every depot's clone should inherit dates.** That worked, but one more request in a short clone shifted a simulated night in which a van uploads twice after a failover,
  from under 1.5 direct deltas to 1.53. That margin has nothing to do with dates, and is still there. Only long histories inherit them for now.

## Not built

- **A way out when history is lost for good.** A commit that needs it waits for ever. Merging it by values, as a van's branch does, would need a new rule.
- **Copying large commits as stored.** A fleet that syncs only at night has no packs, and its commits still come one by one.

## Taken up again

| Part | Now | Why |
|---|---|---|
| Indexes first, and an error for an absent commit | Kept | Footings now come first too, since a merge finds them by the commit that they are for |
| Leaping, for a depot that is far behind | Left out | It widens trust, and only a clone needs to take a mainline unchecked |
| Copying packs as stored | Left out | It is ten times quicker, but history is now off the path that anybody waits on. Commit 55e04429 has it |
| Newest commits first | About a day's first, and then the oldest | Each batch brings its ledgers whole. Taken upwards they can be abridged as they come, and downwards not until the end |
| All tiers stored at the end | Each as it comes | The tiers of ten years take hours, and a cut lost them all |
| Its own loop that halves a step | The one that sets unmergeable commits aside | That had been built since |
| A source that is being retired hands over all history | It is told that commits are unconfirmed | One rule for every reason not to wipe a depot |
| Bundles for vans | All are refused | Any depot that reads a bundle takes its maker for a copy of the mainline that it names |

Custody had changed meanwhile: vans now copy every depot's own commits, and a depot's `sync` counts what its peer has not confirmed. A depot in arrears tells a van
that it lacks such a commit, which leaves the copy awaited, and tells another depot that it lacks its arrears, whatever that one asked.

The sample of 24 seeds passed, and 6 of the next 300 failed, for two reasons.

- **I had let a receipt count a commit as delivered if mainline had it,** since the source held it when the clone was made. But the source may be down for good, and the van about to be wiped.
  Such a depot now vouches only for the commits that a question lists, and the van asks again with those that it guards.
- **A replay that was put off had used up its plan.** If the other depot's mainline then stood still, the commit never merged. Plans are now made again when an awaited commit comes.

After those fixes, one of 400 seeds showed a third: a depot with nothing ready to merge slept until its inbox or mainline changed, and the arrival of old history changes neither.

A refusal for want of history first had the exit code of an absent key. A script would have read it as "no such key".
