# M2123. A van behind a neighbour kept every commit

**Found by** an independent test.

**How it showed.** A van that reached the depots only through another kept 62 MB for 2 MB of data, although its settings kept no changes.

**Cause.** A van drops a commit only once it is told that two depots have it, and that word crosses each link only once in five minutes. A neighbour used the turn on the word that it had stored, just before its depot gave it a later one.

**Fix.** A van's first word on a link does not hold back its second.

**Test.** `a_van_behind_a_neighbour_hears_what_two_depots_have_now`.
