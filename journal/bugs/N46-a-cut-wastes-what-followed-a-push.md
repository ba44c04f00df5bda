# N46. A cut could waste everything that had followed a push

**Found by** running the tests many times. `a_day_that_is_relayed_over_links_that_drop_is_sent_once_on_each_hop` failed in 2 of about 35 runs on a busy machine,
both times at 1.446 times one delta where it allows 1.2.

**How it showed.** All 253 KB that one link had carried were sent again. Nothing was lost or wrong.

**Cause.** A parcel's first two pieces, the root of its manifest among them, are pushed as notices. The receiver asked for the rest at once, and answers do not queue behind
notices. If it had not heard those notices when the link was cut, it could check nothing that had arrived, and dropped it all with the fetch.

**Fix.** A piece is not asked for while the piece that checks it is only expected by push.

**Test.** `nothing_is_fetched_that_an_unheard_push_would_waste`, in `crates/transfer/tests/parcels/cuts.rs`, wastes 1,003,942 bytes without the fix.
The first test is unchanged, and passed 150 runs of 150 on the same busy machine.

**Cost.** The first requests wait for the pushed root, which is on its way already. A push still saves its round trip, which a test measures.

**A wrong guess.** That both neighbours sent part of the day, as docs/evidence/night-costs.md supposed. The log showed one neighbour sending it all.
