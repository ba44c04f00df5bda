# N631. A device's bundle waited for an open transaction

**Found by** a review of the core.

**How it showed.** `bundle apply` on a served depot did not end while a program held its branch.

**Cause.** A van's bundle merged without that branch, but a device's took another path.

**Fix.** Both use `integrate_from`. With no server it still waits like any write, since nothing else would bring the branch up to date.

**Test.** `a_served_depot_applies_a_devices_bundle_beside_an_open_transaction`
