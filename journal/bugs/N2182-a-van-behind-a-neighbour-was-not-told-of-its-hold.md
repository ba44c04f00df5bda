# N2182. A van behind a neighbour was not told of its hold

**Found by** an independent test of 0.4.0.

**How it showed.** With 16 other crews' work held, its `wait --current` never ended and gave no reason.

**Cause.** A depot tells a van of at most 16 holds, and chose them without regard to what that van carried.

**Fix.** The holds on commits that the van has offered come first. A van that carries held work of over 16 crews still hears of only 16.

**Test.** `a_van_hears_first_of_the_holds_on_what_it_carries`.
