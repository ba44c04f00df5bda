# S46. Clearing a Python transaction left a key that was only guessed to be absent

**Found by** an audit of the core. It is of the kind of [S39](S39-replace-omits-a-guessed-absence.md).

**How it showed.** Two crews added a key, and one reverted its commit and called `clear()` in a transaction. After a sync the key was there, with no conflict.

**Cause.** `clear` deleted only the keys that it could list.

**Fix.** It deletes the provisional keys too.

**Test.** `test_clearing_a_transaction_deletes_a_key_that_is_only_guessed_to_be_absent`, in `test_a_fleet_syncs.py`. It fails without the fix.

**Cost.** None.
