# T25: an `accept` lapses when its depot takes a new key

**Fixed.** An audit suspected it, and an experiment showed it.

**How it showed.** An operator accepted a barred commit that could not merge yet. The depot took a new key, and the commit was barred again. Nothing was lost.

**Cause.** An acceptance is stored with the key of the depot that gave it, and counts only while that key is in. The old key had retired.

**Fix.** `rekey` moves the depot's own acceptances to its new key, in the batch that takes that key. Letting any retired key's word stand was rejected, since a thief can retire one.

**What it costs.** Nothing.

**Test.** `a_commit_that_was_accepted_before_it_could_merge_stays_accepted_when_the_depot_takes_a_new_key` in `revoked_keys_stay_out.rs`.
