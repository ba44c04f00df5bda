# N36. A depot's `sync` beside a busy depot says that the other lacks work

**Open.** Found by a tester of the fixes. Before the fix of N31 that sync never ended.

**How it shows.** It exits with 11, though the other depot lacks nothing, and a quiet sync then succeeds. Nothing is lost.

**Cause,** by reading. The sync ends while later commits are still arriving, and a small one has overtaken its large parent. On a depot, `count_stuck` counts all that wait.
It should leave out those whose needs the peer has offered.

**Test.** `checks/open_bugs/sync-blames-a-busy-depot.sh` is expected to fail, when the race shows.
