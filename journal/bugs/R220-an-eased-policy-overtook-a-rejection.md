# R220. An eased policy overtook a rejection

**Found by** a review of merging, with a script on real processes.

**How it showed.** A second depot heard the new policy from a van, and merged a wipe that the first had rejected.

**Cause.** The policy took effect at once, and the rejection travelled separately.

**Fix.** Work that is held when word of a policy comes stays under the old one until a depot vouches for it. The new table `review/held-under/` records that. If a van brings the policy, every commit that is older than it stays under the old one too (`review/former-policy/`). So an old job that the new policy allows can be held until the depots meet.

**Test.** `an_eased_policy_does_not_overtake_a_rejection`, in `crates/larchdb/tests/review/held_work_stays_held_until_it_is_decided.rs`.
