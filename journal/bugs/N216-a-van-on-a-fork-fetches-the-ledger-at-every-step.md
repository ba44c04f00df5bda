# N216. A van on a fork fetched the ledger at every step

**Found by** the review of the night. Each step of one edit cost 52 kB, with 1,500 commits merged apart.

**Cause.** At each new head the depot fetched the van's ledger, and found that it lacked commits. The van then fetched the depot's, and found the same.

**Fix.** The depot remembers one commit that it lacked, and does not look again until that has merged. The van takes the depot's word.
Two vans on different forks with no depot in reach still compare ledgers.

**Test.** `a_van_on_a_fork_does_not_trade_ledgers_at_each_step_of_its_depot`
