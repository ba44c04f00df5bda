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

`time_replay CREWS NIGHTS PENDING`, in `crates/larchdb/examples`, keeps the store in memory. These are single runs on 32 cores under a
load of 80 to 200, so read times on the clock as orders of magnitude. 0.1 is a release build, and the others are optimised development builds.

**A hot key.** Every crew writes one key every night, resolving the last night's conflict in its own way. Each write's old state then
has a side for every crew. The first version decoded and cut each of those afresh. Now equal old states are decoded once, and share one
entry in the rules. Crews that saw different conflicts still cost the square of their number, as in 0.1.

| | 0.1 | First version | Now |
|---|--:|--:|--:|
| 200 crews, 2 nights: CPU for the whole run | 6.5 s | 22.6 s | 4.2 s |
| 800 crews: merging the second night's last commit, whole values | 230 ms | | 56 ms |
| The same by field | 749 ms | | 53 ms |
| 800 crews, 2 nights: CPU for the whole run | 326 s | | 87 s |

**Edits that always overlap.** Two crews edit their own fields of one record, each one write behind the other, so the window never
closes. The last merge took 0.9 s after 500 edits, because each ledger in the window searched the index anew. With one search it takes
11 ms, and 23 ms after 1,000. It still grows with the record's history, where 0.1 takes 0.2 ms.

A bound is possible: the newest write's old state could stand for its ledger, in the fields that no unseen write touches. That needs
sight to be transitive, and a write-off breaks that. A test for it would change its answer when the lost commit turned up, on keys that
are not settled afresh, so depots could differ. It was not built.

**Ordinary commits.** `bundle apply` released 40 waiting commits of 2,000 edits into 400,000 keys, in release builds on one thread
under callgrind. It took 7.24 billion instructions against 0.1's 7.15, and with 1,549 conflicts 7.39 against 7.21. Three quarters of the
first difference is in unpacking the store's nodes, and the rules add about 250 instructions an edit.

## Marks

A join, a withdrawal and a put-back need a few bytes for each key, and a withdrawal may leave the van's view of its key unchanged,
so that the change has no entry for it. The choices were a third kind of state, a list in the commit, or a tree of marks beside
the change. A state would have leaked into every reader. A list cannot say that one key of a day's commit is put back. The tree is
empty for an ordinary commit.

A save that leaves its key in conflict is a join with no mark, so an unsealed join needs nothing beyond the working version, and
`undo` needs nothing new.

Put-backs are found at sealing. The first version looked up the saved keys in each pending commit, at about 9 µs a commit, so making
6,000 in a row took most of 400 s. A branch now keeps a fingerprint of each state that its pending commits replaced, and searches them only
for a save that matches one. The whole of `time_replay 1 1 6000` takes 2.7 s of CPU, and the last seal 0.1 ms, as in 0.1, whose
run takes 70 s. A real put-back still reads every pending commit.

The fingerprints are one plain record, of 4 bytes an edit. A cache in memory would not have helped the command line. A tree would not be
rewritten whole, but no peer could repair it. The record is tied to a ledger and to commit ids, so a stale one cannot mislead.

## Four cases at the edge of the rules

The rules were first written as a small program with an oracle, on one key and flat fields. The product differed from it in four cases.
Each was then put into that program and run on 12,000 random histories, with no failure. But its oracle accepts either result in all four, so the
choice rests on the examples.

| Case | The small program | Chosen |
|---|---|---|
| Reverting a commit that has writes and a put-back | Withdraws the put-back too. If it was a side, `A\|C` becomes `C`, and the mistake does not return | The put-back stands, since withdrawal is final. The revert's message and the command say so. Refusing the whole commit would let one key protect a bad day's work |
| Undoing a sealed put-back, after `put B; commit; put A; commit` | Withdraws it, and the key still reads `A`: the undo does nothing | A plain write of `B`, as a cherry-pick would be |
| A write of `C` on a mainline commit that wrote `B` and is written off | `A\|C` until that commit turns up, and then `C` | `C` at once. The branch showed exactly its mainline, so `A` had been replaced |
| Reverting a commit that is not on the branch | Cannot be asked | Cherry-picking its opposite was **wrong**: where the key had moved on, the value from before the commit came back as a side. It is now refused, unless every key is as the commit left it. 0.1's `cherry-pick X; revert X` still works |

The third has a price by field, which the small program never meets. An edit on a written-off creation is an edit of one field, and
not the resolution of a conflict, so it needs that creation. See the last item under "What went wrong".

## A put-back must not rest on a later merge

The first rule took a save for a put-back whenever withdrawing the crew's writes made the branch show the saved value. The crew model
found where that misleads. Mainline holds `B`. A crew changes it to `A`, and merges an old local branch that wrote `B` over `A`. A depot
also changes it to `A`. The van learns that, and the crew saves `B`. With the crew's `A` withdrawn the branch shows `B`, but only because
a van must guess by values that the old branch's write replaced mainline's `A`. A depot knows that it did not, so mainline ended as
`A|B`, though the crew had seen `A` and replaced it.

| Option | Verdict |
|---|---|
| A resolution is never a put-back | Too narrow. The same happens with no conflict in sight, if the crew first resolves to `A` |
| No put-back if the save's old state has mainline's value | Too wide. It refuses the plain case of a crew that merges another's `A` to `B`, writes `A`, and puts `B` back |
| **The branch must show the value both with and without the pending writes that the first withdrawn write had not seen** | Kept. Where nothing has come since, the two tests are one |

Refusing a put-back is the safe side, since the save is then a write that replaces exactly what it was shown. The rule went into the small
program first. Its oracle had allowed either result here, so that was tightened, and then caught the old rule in both forms. The new rule passed
all 168,246 histories of up to five steps and 30,000 random ones. Only sealing changes, so stored commits merge as before.

## Commits of 0.1

`python -m checks.upgrade` found no difference from 0.1's program in 60 histories: 1,452 commits, 118 write-offs, 259 resolutions and
4,631 comparisons of mainline ids.

## A conflict's base and commits

Both are extra labels in the list of authors that an entry already had, so 0.1's entries keep their bytes and need no migration. A commit
is named by its short id. The base is the old value of the first write that one of the sides had not seen, which is a function of
the set of commits. The value before the step would have been free, but it differs between depots.

## Ancestry's memory

0.1 kept a set of ancestors for each pending commit, which is 18 million ids for a line of 6,000. Commits are now numbered along their
line, and a set is a list of runs: one, for a plain line. With 1,500 pending commits that write each key twice, the whole run peaked at
49 MB, and with 6,000 at 199 MB. Both include the store, which is in memory and never collected. Moving the 6,000 onto a new mainline
took 0.5 s, and merging them 1.3 s.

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
- **A withdrawn creation stayed only under an edit that had seen it.** An edit made while the creation was written off rests on it by way of
  other writes. Once those and the creation were reverted, the edit had no record around it, and was lost. The crew model met this once in about 25,000
  histories. The first fix made it a side against the key's absence, which nobody had deleted. Now any edit that replaces a part of the creation, at any remove, keeps it.
- **A window started from an old state that carried a withdrawn field.** The withdrawn commit was written off, so it was not in the window to
  say so. A window now starts only below all that it withdraws.
- **A record was a side against its own deletion,** when its creation turned up late and edits had replaced every field. Only the claim to
  the object itself was left, which no edit touches.
- **Values were cut into fields only if some write in the window was an edit of fields.** So whether a resolution replaced a field that it was
  shown depended on the other writes. Any commit made with the setting on now cuts them.
