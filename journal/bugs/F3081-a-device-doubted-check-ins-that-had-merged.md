# F3081. A device doubted check-ins that it knew to have merged

**Found by** `turmoil-of-features`, in two runs of eight.

**How it showed.** A device was restored, or cloned again under its name. Its working copy then kept some old rows for good, with a note that the device could not tell whether they were out of date.

**Cause.** A restore takes a device's receipts, and it did not look for its own check-in in its ledger. A new device had heard of the check-in, but still doubted the commits that the check-in was made on.

**Fix.** It looks in its ledger too. If a check-in has merged, so has every commit beneath it.

**Test.** `a_restored_device_knows_its_own_merged_check_in` and `a_device_that_has_heard_of_a_check_in_knows_that_the_commits_beneath_it_have_merged`, in `crates/larchdb/tests/files/a_working_copy_keeps_the_last_copy_of_work.rs`.
