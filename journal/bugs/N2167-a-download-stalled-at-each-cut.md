# N2167. A returning van's download stalled at each cut

**Found by** an independent test of 0.4.0.

**How it showed.** With four depots and a link that was cut every 200 KB, a van still lacked a step of 850 KB after 330 s. With one depot it took 9 s.

**Cause.** After any link had ended, the van dialled the next depot. A direct step exists only on the depot that made it.

**Fix.** A member goes back first to the depot where its work moved. See [the decision](../work-outlasts-a-link.md).

**Test.** `a_download_takes_no_longer_among_four_depots_than_with_one`.
