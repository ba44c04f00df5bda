# D37. After a salvage, a sync plays the old saves again over the crew's later corrections

**Open.** Found by a tester of the fixes.

**Breaks** P47 and P51. **A regression of 6070860:** f7a1187 and e7d3cb9 are right.

One sector of a van's log is lost, with a mainline in it. `salvage` brings back the later saves `note=wrong` and `gone=wrong`. The crew sees them, sets `note=right` and deletes `gone`, both with `--resolve`.
The first sync delivers that. By the second, both keys are conflicts on mainline, and read as `wrong`. Every command succeeds.

**Cause.** A head that `awaits_mainline` stays in `HEADS_ASIDE` after its saves have been taken back. When a sync brings the mainline, `take_back_head` joins all of them again,
and not just those that the first pass could not see.

**A second cause,** with `BRANCH=1`, which f7a1187 has too. Making a branch commits the saves. Salvage joins their values, and also sends that commit, at once or when its parent comes.
The crew's `--resolve` has not seen it, so the conflict reopens. That shows in all four sectors.

The script fails every time in its first two sectors, and passes with `CONTROL=1`.

**It also undoes a revert** (P63): a variant of the script reverts the salvaged commit before the sync, and its values still reach mainline as conflicts. f7a1187 is right there too.

**Test.** `checks/open_bugs/salvage-replays-old-saves.sh` is expected to fail. The fix that caused it was kept, since what it ended was worse: corrections were lost in silence.
