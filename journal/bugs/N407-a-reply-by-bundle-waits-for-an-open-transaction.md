# N407. A reply by bundle waits for an open transaction

**Found by** the review of the core.

**How it showed.** `bundle create --reply-to` on a depot never ended while a program had a transaction open there.

**Cause.** Merging always ended by moving the default branch, under its lock.

**Fix.** As on a link, a van is answered without the branch once that has been out of reach for a few seconds. A bundle for another depot still waits, since it may be a handover.

**Test.** `a_depot_answers_a_vans_bundle_beside_an_open_transaction`
