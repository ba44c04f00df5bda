# T202: a replaced contractor got the whole fleet

**Found by** a review of the manual's recipes.

**How it showed.** After `revoke`, `invite` and `clone`, the new member read and wrote every key.

**Cause.** Only `--rekey` looked at the limits that the name had.

**Fix.** Every invitation takes the narrowest limits of the name's last key and its unused invitations, and is refused if none is the narrowest. `--unlimited` lifts them. Stated limits cancel unused invitations that had others.

**Test.** `a_name_keeps_its_limits_until_they_are_lifted` in `a_member_stays_within_its_limits.rs`.
