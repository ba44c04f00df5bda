# R2515. Two rejections that were made apart uncovered a wipe, and nothing said so

**Found by** an independent test, once. It now repeats at will.

**How it showed.** One commit wiped 60 keys, and filled each half again with wrong values. Two depots each rejected one of those saves, and accepted the rest. When they met, all 60 keys were gone, with no hold or warning. One acceptance against one rejection of both saves did the same.

**Cause.** Review judges only unmerged work, and takes another depot's mainline at its word. The second rejection met a commit that had merged.

**What was considered.**

| Option | Why not |
|---|---|
| Hold the second rejection | If both depots have merged, each one's later work rests on its own rejection. All of it would wait at the other depot, for every crew, and the rejected values would show meanwhile |
| Have a depot withdraw the uncovered saves by itself | That guesses that they are a slip. They may be deletions that the crew meant, or values |
| Have each rejection also name the saves beneath those that stay | The same guess, made earlier, and for every rejection |

**Fix, in part.** If neither depot has merged the work, it stays held, as before. Otherwise no depot can keep it out. A depot that finds a rejection late counts the writes that stand only because of the rejections. If they pass a limit, it signs that, and every depot's `status` says what to revert until an operator accepts the rejection.

**Why review can do no more.** Each depot must merge what its operator lets through while it is cut off, and depots with the same commits must have the same mainline. Each key ends with its last write that no decision names, which here is the wipe.
So the end is fixed once both have decided. Only a refusal beforehand could change it, and each decision alone is within the limits. Larch would have to refuse every `accept` or `reject` that leaves a replaced save unnamed, in any fleet with two depots.

**What is left to try.** That argument takes the rule of merging as given. A conflict would keep the records, and guess nothing. Neither way to make one has been built:

| Option | What stands in the way |
|---|---|
| Merging disputes each deletion that is uncovered in a commit which two decisions, made apart, have both cut | Each key sees only one of the rejections, so the other's arrival would have to settle those keys afresh. It would also dispute deletions that an operator has accepted, however few |
| The depot that finds the slip joins the old records to those deletions, in the same step | It would write to users' keys unasked. Review would have to make commits, and the join would outlive a later revert of the record |

**Test.** `crates/larchdb/tests/review/rejections_made_apart_are_judged_together.rs`. Its last test asks that the wipe reach no mainline, and is expected to fail.
