# C20. Between vans, a round of bundles carries mainline only one way

**Found by** a tester.

**How it showed.** If the van with the newer mainline begins the round, the other never gets that mainline, and all four commands exit with 0. If the first
also has a bulk commit, every round exits with 11. Beginning from the other van works.

**Cause.** A van's first bundle carries no mainline, and nothing answers the reply, which shows that its maker is behind.

**Open.** `checks/open_bugs/bundles-between-vans-go-one-way.sh` shows it.
