# D2101. A restored depot merged work that it had held (also D2102 and D2107)

**Found by** an independent test.

**How it showed.** After a restore from before `policy --hold-member`, the member's commit merged if it came, by bundle or by carrier, before any van brought the policy back. A policy from before an upgrade never came back.

**Cause.** The record beside the depot left out signed decisions.

**Fix.** It has them all, and a depot reads them back before it merges or decides anything. On a new disk, the depot already serves nobody until it is confirmed, and its warnings and the manual now ask for the policy too.

We considered recording only decisions that restrict. A restore would then bring back each hold that had been released. The price of recording all is that a trial `policy` in the depot's own place counts for real, as a trial `revoke` does.

A second independent test found another price (D2371). A trial `policy` in another directory marked the real record as out of date, so a later real restore needed `members --confirm`. The copy may be the real depot, and a second restore from the same backup would otherwise lose its holds.
A server that is running in the original's directory shows that it is not, so the record is then left alone (`a_trial_policy_beside_the_running_depot_does_not_hold_up_a_real_restore`). While the original is stopped, a trial and a move look the same.

**Test.** `a_restored_depot_holds_what_it_held`. The tests of lost policies in `a_revoked_depots_word_waits.rs` now restore on a new disk, since on the same disk nothing is lost.
