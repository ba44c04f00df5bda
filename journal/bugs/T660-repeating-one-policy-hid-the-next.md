# T660. Repeating one lost policy hid the next

**Found by** a review of the operator's tools, with a script on real processes.

**How it showed.** After a restore the operator changed the policy. A van then brought a lost one that held its work, and that work merged.

**Cause.** A choice is numbered by the clock, and every lower edition was ignored.

**Fix.** A restored depot notes which numbers its choice has passed over. An edition among those is doubted if it holds more, so `status` names it and its work waits. Setting a whole policy passes over nothing.

**Limit.** A van that has taken the newer edition from another peer no longer has the lost one.

**Test.** `neither_a_new_choice_nor_a_new_depot_frees_what_a_lost_policy_holds`.
