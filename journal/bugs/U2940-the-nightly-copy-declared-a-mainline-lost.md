# U2940. The nightly copy declared a device's mainline lost

**Found by** an independent test of the upgrade guide, before it was released.

**How it showed.** A device last synced with an old depot after that depot's nightly `backup`, and was then upgraded. Its correction became a conflict with the value that it had corrected.

**Cause.** The copy said, under its original's key, that it lacked the device's ledger. Every depot had then said so, and the commit got a footing.

**Fix.** A copy that syncs with `--from-copy` never says that its depot lacks a ledger. The commit then waits for a later night, and the copy's `sync` does not fail for it.

**Cost.** A mainline that really is lost is not given up until the old depots have been upgraded.

**Test.** `a_passing_copy_cannot_say_that_its_original_lacks_a_ledger`.
