# N27. A van that carries a commit which the depot refuses cannot finish its own sync

**Found by** a tester.

**How it showed.** Van b carries van a's 80 MB commit, for which the depot has no room. b's own day merges, but each `sync` exits with 7, the first two without
mainline, and `wait --current` runs out.

**Cause.** By reading: `pull` records the refusal as the peer's failure, and the depot's `settle` raises that for a sync and for a receipt alike.

**Open.** `checks/open_bugs/carrier-fails-for-a-refused-commit.sh` shows it.
