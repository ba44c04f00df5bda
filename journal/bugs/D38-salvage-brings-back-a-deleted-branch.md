# D38. After a salvage, a deleted local branch comes back at every command

**Open.** Found by a tester of the fixes.

**Breaks** `branch --delete` (commands), which reports success. No data is lost. **A regression of 6070860:** f7a1187 and e7d3cb9 are right.

One sector of a van's log is lost, with a mainline in it. After `salvage`, `larch branch -d draft` prints "Deleted draft", and the next command lists `draft` again. That goes on until a sync.
In the second sector each return also names a new loss ("to any key, and to any key, ..."), and the next `sync` exits with 8.

**Cause.** The head stays in `HEADS_ASIDE` while it `awaits_mainline`. Every opening runs `take_back_head`, whose `make_branch_if_missing` makes the branch again. Deleting a branch does not drop its entry there.

The script fails every time, and passes with `CONTROL=1`.

**Test.** `checks/open_bugs/salvage-brings-back-a-deleted-branch.sh` is expected to fail. The fix that caused it was kept, since what it ended was worse: corrections were lost in silence.
