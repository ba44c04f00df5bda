# C668. Retiring a depot dropped a doubted purge

**Found by** a review of the operator's tools.

**How it showed.** Only one depot's `status` named a lost depot's purge. It was retired with exit code 0, and then no depot named it.

**Cause.** Doubted words do not pass between depots, and a handover did not count them.

**Fix.** They are unconfirmed until the operator repeats or dismisses them.

**Test.** `a_doubted_word_is_only_on_its_depot`

**Cost.** Meanwhile that depot's `sync` with another needs `--except-local`.
