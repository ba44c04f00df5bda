# T661. A second depot merged what a recovered one held

**Found by** a review of the operator's tools, with a script on real processes.

**How it showed.** A depot was cloned from a recovered one, and merged the work that a doubted policy held there.

**Cause.** The clone got neither the doubted words, nor the knowledge that honest ones were lost.

**Fix.** It asks its source for both.

**Cost.** One more request. A doubted purge must be dismissed at both depots.

**Test.** `neither_a_new_choice_nor_a_new_depot_frees_what_a_lost_policy_holds`.
