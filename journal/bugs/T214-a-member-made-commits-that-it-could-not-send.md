# T214: a member made commits that it could not send

**Found by** a review of devices.

**How it showed.** A read-only member's `revert`, or a save on an old branch in a lost range, failed every later sync.

**Cause.** Only saves were checked, and only against the ranges that their branch held.

**Fix.** Every new commit passes the check that peers make. Saves are also checked against the present limits.

**Test.** `a_reader_cannot_revert` in `a_member_stays_within_its_limits.rs`.
