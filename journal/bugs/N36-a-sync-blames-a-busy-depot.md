# N36. A depot's `sync` beside a busy depot said that the other lacks work

**Found by** an audit of the fixes. Before the fix of N31 that sync never ended.

**How it showed.** It exited with 11, though the other depot lacked nothing, and a quiet sync then succeeded. Nothing was lost.

**Cause.** The sync ends while later commits are still arriving, and a small one has overtaken its large parent. On a depot, `count_stuck` counted all that wait.

**Fix.** If any commit waits, the depot makes one more round, which brings all that the peer had by then. It counts those that waited before that round and still do.

**Why not leave out commits whose needs are on offer.** A parent that the peer has merged is never offered, and comes only with the next plan.
Counting only what was here before the first round would miss a commit that comes with the plan and names an unknown rule.

**Test.** `a_depot_does_not_call_a_busy_depots_commits_stuck`, in the simulator's `deadlines.rs`. Without the fix each of its variations fails.
A first version integrated each save at once, and passed without the fix.

**Cost.** One more round for a depot's sync that leaves a commit waiting.
