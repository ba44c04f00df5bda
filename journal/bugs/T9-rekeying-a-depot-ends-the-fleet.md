# T9: a depot's 33rd key shut the fleet out

Found by an earlier review.

**How it showed.** The 33rd `rekey` succeeded, and left a depot that could admit and renew nobody. A failed renewal failed the link. Other depots took on the long chain when it renewed them.

**Cause.** The limit on a chain applied to the new certificate, and not to those that it must sign.

**Fix.** A depot's certificate is refused unless it has room to issue. The limit is 128, so a fleet that was at the old one recovers by upgrading. A renewal that cannot be
made is left out. A depot takes a renewal with a longer chain only if it doubts its clock, and so cannot renew itself.

**What remains.** A lone depot that has had 128 keys cannot take another.

**Test.** `the_last_key_that_a_depot_may_take_still_admits_and_renews`, in `crates/trust/tests/admission.rs`.
