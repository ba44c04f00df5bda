# C3. Bundles never brought back a commit that the depot had lost

**Found by** an earlier review.

**How it showed.** After a depot's restore, a van went on with the four commands. Its lost Monday was never sent, all its later work
waited, and every command exited with 0.

**Cause.** On a link the depot says what it seeks. A bundle said nothing of that, and a van's held only its inbox.

**Fix.** Every bundle now ends its header with what its maker lacks. A van stores each replica's last list, carries whatever it holds
of those commits, and passes the rest on by bundle and link. Each id counts the vans that it has passed through, so that echoes die
out. If a depot's reply cannot bring the van forward, the van reports its mainline as it does on a link, and sends all that it holds
beyond their common ledger. `bundle apply` exits with 11 while work waits.

**Test.** `the_first_round_reports_a_lost_commit_and_the_second_brings_it_back` and
`a_lost_commit_comes_back_through_a_van_that_never_had_it`, in `crates/larchdb/tests/bundles/bundles_do_all_that_a_sync_does.rs`. In the
simulator, some vans now settle by bundles alone.

**Cost.** It takes a second round. A script must go on after exit code 11.

**What failed.** What a link says was first stored only once a second, which a one-off sync does not last. The simulator's first runs
stalled, because its own round of bundles stopped halfway at any machine whose disk had ever failed.
