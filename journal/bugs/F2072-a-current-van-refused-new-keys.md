# F2072: A current van refused new keys

**Found by** an independent test.

**How it showed.** Two crews had deleted one record. A van that had not asked a depot for the lists of deleted keys then refused every new key.

**Cause.** It trusted its own steps only if they showed as many deletions as the commits counted.

**Fix.** A key escapes a step only by being added and deleted within it. So it is also enough that the step shows all the additions. A van still needs a depot's lists if crews' additions and deletions both overlap in one step.

**Test.** `a_van_that_has_only_met_a_van_adds_new_keys_though_two_crews_deleted_one_record`, in `crates/larchdb/tests/cli/new_rows_are_told_from_deleted_ones.rs`.
