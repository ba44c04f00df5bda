# M2348. Salvage sent merged values again

**Found by** an independent test.

**How it showed.** A van lost a sector of its log. After `salvage`, it sent a value that had merged already, and the office's later correction became a conflict.

**Cause.** Salvage took every key of the branch's earlier commits for one that the crew might have put back, and saved its last value as a join.

**Fix.** If the branch had moved to a later mainline, the commits which that has merged are left out. Their values come back with that mainline.

**Still open.** A save from before the lost part that was committed only within it is sent again, as any restored copy's is. Dropping it would be right whenever its depot still has it, and would lose it otherwise, so it stays.

**Test.** `a_commit_that_had_merged_is_not_sent_again`, and the test beside it, which is expected to fail.
