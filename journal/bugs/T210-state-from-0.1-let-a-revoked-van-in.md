# T210: state from 0.1 let a revoked van in (also T211 and T212)

**Found by** a review of the known issues.

**How it showed.** A revoked van got in through a restored copy, with a newer key, or on an earlier invitation.

**Cause.** 0.1 noted no place for a depot, and its revocations covered one key. The upgrade made up for neither.

**Fix.** At its first opening, a depot of 0.1 voids the invitations for revoked names, and signs its revocations of vans again. If its files' dates suggest a copy, it waits for `members --confirm` instead. A copy passes for the original only if it drops dates and is made within a day of the depot's certificate. A replacement that the depot has not heard of needs a new key. Depots that an earlier release upgraded are not covered: repeat the `revoke` there.

**Later.** File dates are only a guess, and a revocation whose depot was gone was never repeated. So every upgraded depot of 0.1 now waits for `members --confirm`.

**Test.** `a_copy_from_0_1_serves_nobody_until_its_members_are_confirmed`, and the test in `from_format_1.rs`.
