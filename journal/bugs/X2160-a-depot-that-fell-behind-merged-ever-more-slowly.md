# X2160. A depot that fell behind merged ever more slowly

**Found by** an independent test of the limits of 0.4.0, and by the whole fleet's busy day.

**How it showed.** Devices offered three depots twice what they could merge. The depots began at about 400 commits a second and fell to about 100, with up to 500 threads and 2.5 GB for a core.

**Cause.** A depot stored all that it was offered, up to 200,000 commits, and all that other depots sent. Several tasks kept reading that inbox, and each waiting device could take a thread.
As commits waited, the ledgers that they named grew older, and the oldest in a tick set how far back every key of that tick was searched.

**Fix.** The inbox takes two seconds of merging. Tasks that read it pause for longer as it grows, and share their readings. Short jobs queue for a few threads. Each commit is searched for only as far back as its own ledger.
[Overload costs waiting](../overload-costs-waiting.md) has the measurements.

**Tests.** `the_inbox_takes_four_seconds_of_ticks`, `a_full_inbox_keeps_members_out_and_depots_only_during_a_merge`, `a_longer_inbox_is_read_less_often` and
`a_commit_from_an_old_mainline_adds_nothing_to_the_cost_of_the_others_in_its_step`. `benches/overload.py` shows the whole on real processes.
