# C611. A sync with a third depot cancelled a handover

**Found by** the review of the fixes to N600 and N601.

**How it showed.** A served depot synced with its heir, and with a third depot under `--except-local`. It took more work, and stopped with 0.

**Cause.** There was one record, and any `sync --except-local` between depots cleared it.

**Fix.** Each heir has its own entry, and `--except-local` removes only that of its peer. A stop tries them in turn until one has everything.

**Test.** `a_handover_is_owed_until_it_succeeds`

**Since replaced.** A server no longer repeats a sync as it stops. [C445](C445-retiring-a-served-depot-loses-work-that-came-after-its-sync.md) has the rule and its test.
