# N2179. Vans that fell back on each other never dialled the depot

**Found by** an independent test of 0.4.0.

**How it showed.** Two vans with `--peer DEPOT,VAN` linked to each other during a short outage, and did not dial the depot in 90 s.

**Cause.** A neighbour with the same mainline owed nothing, so no trial began.

**Fix.** A neighbour with no way to a depot is a complaint, and loses a trial against any depot.

**Test.** `vans_that_fall_back_on_each_other_go_on_dialling_the_depot`.
