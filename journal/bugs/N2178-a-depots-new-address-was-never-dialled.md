# N2178. A van never dialled a depot's new address

**Found by** an independent test of 0.4.0.

**How it showed.** A depot that a `--peer` named had moved. When the other depot died, the van dialled only dead addresses.

**Cause.** A given address hid the learned addresses of its depot for ever.

**Fix.** It hides them only until the depot names another.

**Test.** `a_depot_that_has_moved_is_dialled_at_its_new_address`.
