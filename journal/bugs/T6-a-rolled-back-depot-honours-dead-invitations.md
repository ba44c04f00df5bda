# T6: a depot that had gone back in time honoured dead invitations

Found by an earlier review.

**How it showed.** After `salvage`, or a snapshot rolled back in place, used and cancelled invitations worked again, and nothing warned of lost revocations.

**Cause.** A restore was noticed only by the directory's identity, or by a lost commit of the depot's own.

**Fix.** A replica stores whatever it signs before it shows it. So a certificate, a revocation or a mainline with its own signature, which it lacks, proves a
restore: `replica/members/restoring.rs`. A `salvage` that may have lost commits leaves the replica marked as a copy.

**A trap.** Vans go on bringing such signs for days, and each would void the new token and invitations again. So a known restore explains certificates from before it,
mainlines no larger than the present one, and anything else for a week. A second rollback within that week, to a snapshot from within it, shows by a certificate, a commit or [a keepsake](T42-a-rollback-in-the-week-after-a-restore.md).

**What cannot be noticed.** A rollback after which nobody shows a sign. Cancelling an invitation leaves none.

**Tests.** `crates/larchdb/tests/backups/a_depot_that_went_back_notices.rs`.
