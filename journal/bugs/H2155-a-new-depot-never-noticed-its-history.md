# H2155. A new depot never noticed that its history had come

**Found by** an independent test.

**How it showed.** A bundle or a van brought all the old commits. `status` still counted them as to come, and `backup` and `bundle create` failed for good.

**Cause.** Only a fetch from a depot struck commits off the list.

**Fix.** The gate that every commit passes strikes them off. A server and `bundle create` also strike off those that came before a crash, or under 0.4.0.

**Tests.** `history_counts_as_here_when_a_bundle_brings_it` and `a_list_of_arrears_that_have_all_come_stops_no_bundle`.
