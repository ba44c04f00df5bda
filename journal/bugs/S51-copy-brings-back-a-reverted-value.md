# S51. A raw copy brings back a value that its crew had reverted

**Open.** Found by a tester of the fix of S47, which caused it. That fix stays: this is a needless conflict, and S47 was a silent loss.

**How it shows.** A van writes a value on a local branch and reverts it there, and another van writes the same. The first merges its branch and is restored from a raw copy.
After the other write is reverted too, the value is still a side.

**Cause.** `join_repeated_values` judges each dropped commit alone.

**The fix left to try.** Skip a key that a later dropped commit writes or withdraws.

**Test.** `checks/open_bugs/copy-brings-back-a-reverted-value.sh` is expected to fail.
