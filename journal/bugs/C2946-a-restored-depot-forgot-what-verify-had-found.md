# C2946. A restored depot forgot the damage that `verify` had found

**Found by** an independent test that followed the manual's restore, from a backup in which a photo had rotted.

**How it showed.** `verify` exited with 8, and said that `serve` would mend the file. It did not. The van's `wait --delivered` exited with 0, and the last sound copy was wiped with the van.

**Cause.** Checking a copy must not change its store, since no update would then take a backup. So `verify` stored nothing, and the first `serve` did not look again.

**Fix.** `verify` lists a copy's damage in a file beside the store. The copy reads that when it is first put to use. Checking everything again at that moment would delay each restore by as long as `verify` takes.

An independent reading found a gap that is left: a copy that is killed just as it is first put to use can miss the file.

**Test.** `checks/tests/a-restored-depot-mends-what-verify-found.py`.
