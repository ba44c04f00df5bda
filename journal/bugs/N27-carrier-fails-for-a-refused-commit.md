# N27. A van that carries a commit which the depot refuses cannot finish its own sync

**Found by** an audit.

**How it showed.** Van b carries van a's 80 MB commit, for which the depot has no room. b's own day merges, but each `sync` exits with 7, the first two without
mainline, and `wait --current` runs out.

**Cause.** `pull` records the refusal as the peer's failure, and the depot's `settle` raises that for a sync and for a receipt alike.

**Fix.** A serving replica that has no room for a commit fails only the exchange with that commit's author. A carrier's `sync` succeeds, and notes that mainline lacks
a commit. If the carrier has merged that commit into its own branch, its work is stuck, and it exits with 11. The author takes mainline before it reports the refusal.

**Test.** `a_commit_that_the_depot_refuses_keeps_mainline_from_neither_its_carrier_nor_its_author`, in `crates/larchdb/tests/room/transfers_fit_the_disk.rs`.

**Cost.** A `sync` that a depot fails now downloads mainline first, so the error comes later.
