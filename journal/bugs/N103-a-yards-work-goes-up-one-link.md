# N103. When a depot returned, a whole yard's work went up one van's link

**Found by** asking why the worst night of `bad_nights_are_weighed` cost 1.47 direct deltas, against a limit of 1.5: `--nights --replay 0`, at 42cb55ed.

**Cause.** Vans with no depot dial about every three seconds. The first to get through tells its neighbours, and they made it their carrier at once, as did theirs in turn.
Their own dials got through a second later. That van took in four other days, and sent three of them on.

**Fix.** When a neighbour that had no way finds one, a van gives its own dial the five seconds that it gives it at the start. It does so at most once a minute, and not for a neighbour that it has just met.
That night now costs under 1.3. A van that has no way of its own loses those five seconds.

**What is left.** The worst night of that test is now seed 2's, at 1.44. Its depot cannot be heard by the others, so the van moves, and sends its day a second time. That is the price of moving.

**Test.** `a_van_gives_its_own_dial_a_turn_when_a_neighbour_finds_the_depot_again`.
