# T584. A restored depot invited with wider limits

**Found by** a review of the operator's tools, with a script on real processes.

**How it showed.** A replacement inherited the limits that its name had at the backup.

**Cause.** The record of revocations had the old key, but not the certificate that followed it.

**Fix.** It also records the limited certificates of a revoked name. Admitting such a member now costs one more write to that file.

**Test.** `a_restored_depot_remembers_that_limits_were_narrowed`.
