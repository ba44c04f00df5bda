# What a write replaces, and how work is taken back

## The problem

In 0.1 a write replaced every write that its commit had seen. But a van's view is a guess from values, and can hide a side:
after two opposite resolutions, or a deletion and a restore. The crew's next write then dropped a value that nobody had been
shown. `revert` was a three-way merge that knew nothing of who wrote what, so reverting one side of a conflict made a new
conflict with the base. Merging by field gave up on any dispute, and so dropped a third crew's edit along with it.

The new rule is that a write replaces what it had seen *and its old state holds*. The old state is in every commit already, so
the rule costs no bytes. The difficulty is elsewhere. The old rule needed only ancestry, and the new one reads values that a
commit can lie about. Depots must still reach the same bytes in any order of steps.

## How far back a depot reads

Only the last of these was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Every write to the key, whenever it is contested | Each conflict would search the whole index, and its cost would grow with the fleet's age |
| The present state, and the writes that the step had not seen | Right for honest commits. With a false old state the result depends on how commits were grouped into steps |
| The newest writes that every older one lies under, starting from the oldest one's old state | A function of the set of commits, so safe from lies. But on a key that 800 crews write, some van is always late, and the window never closes |
| **That window, with burial** | |

A write of a whole value, with no pending write to the key under it, was shown exactly what its mainline held. So it *buries*
that mainline's ledger: nothing in it need be read, and nothing buried widens the window. The usual key has one writer, which
takes the same path as in 0.1 and never reads the present state.

A write by field buries nothing, since its other fields are only carried along. Its window closes at the first night that every
van had caught up with. A hot JSON key in a fleet that never has such a night replays all of its writes, at every step.

## Measurements

`time_replay CREWS NIGHTS PENDING`, in `crates/larchdb/examples`, with the store in memory. These are single runs of an optimised
development build, on 32 cores under a load of about 60, so read them as orders of magnitude. Every crew writes one key every night,
resolving the last night's conflict in its own way. The time is that of `merge` for the night's last commit, which includes the
branch's own view.

| Crews | Night | Whole values | Reverting that commit | By field | Reverting |
|--:|--:|--:|--:|--:|--:|
| 40 | 1 | 1.0 ms | | 1.5 ms | |
| 40 | 10 | 10 ms | 28 ms | 28 ms | 63 ms |
| 200 | 1 | 7.3 ms | | 7.1 ms | |
| 200 | 2 | 207 ms | 246 ms | 429 ms | 377 ms |

From the second night the cost is the square of the crews, because each write's old state has a side for every crew. At that rate
800 crews would take a few seconds a step; that was not run.

## Marks

A join, a withdrawal and a put-back need a few bytes for each key, and a withdrawal may leave the van's view of its key unchanged,
so that the change has no entry for it. The choices were a third kind of state, a list in the commit, or a tree of marks beside
the change. A state would have leaked into every reader. A list cannot say that one key of a day's commit is put back. The tree is
empty for an ordinary commit.

A save that leaves its key in conflict is a join with no mark, so an unsealed join needs nothing beyond the working version, and
`undo` needs nothing new. Put-backs are found at sealing, by looking up the saved keys in each pending commit. That makes a seal cost
about 9 µs for each pending commit: 14 ms with 1,500 of them, and 100 ms with 6,000 on a busier machine. A filter of former states would remove it, and was not built.

## A conflict's base and commits

Both are extra labels in the list of authors that an entry already had, so 0.1's entries keep their bytes and need no migration. A commit
is named by its short id. The base is the old value of the first write that one of the sides had not seen, which is a function of
the set of commits. The value before the step would have been free, but it differs between depots.

## Ancestry's memory

0.1 kept a set of ancestors for each pending commit, which is 18 million ids for a line of 6,000. Commits are now numbered along their
line, and a set is a list of runs: one, for a plain line. With 1,500 pending commits that write each key twice, the whole run peaked at
49 MB, and with 6,000 at 199 MB. Both include the store, which is in memory and never collected. Moving the 6,000 onto a new mainline
took 0.5 s, and merging them 1.3 s. Making them took most of 400 s, under a load of up to 190, because of the search for put-backs.

## What went wrong

- **The first version held every act's values.** Seventeen writes of 64 MB to one key took 2.1 GB. Large values now give way to
  their hashes, and only the survivors are read again. Objects that may merge by field are still held whole.
- **"Whatever buries a write is met before it" was false.** A withdrawal reaches its target ahead of the writes in between, so a
  reverted creation came back from under two later writes. The crew model found it within 3,000 histories.
- **"A buried write can be ignored" was false too.** If it had replaced a commit that was later written off, the burying write never
  saw that commit, and it came back as a side when it turned up. Buried writes are now read if they saw one that is not.
- **Inferring joins at sealing lost two kinds.** A join folded into the save before it, and a join that restored earlier sides passed for
  a put-back. The earlier save is now sealed first, and a conflict is never a put-back unless `undo` says so.
- **A window would not start from a conflict,** out of caution. A key that was resolved by field every night then replayed its whole life:
  100 crews did not finish ten nights in a minute. A standing resolution writes every field in dispute, so its old state is a sound start.
- **A van of 0.1 did not merge fields under its pending commits.** Doing so for those old commits changed what a stored branch
  reads, and the format 1 fixtures noticed. Keys with only such commits keep the old view.
