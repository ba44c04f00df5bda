# N100. A far van gave up its neighbours for the whole night

**Found by** [the night of 800 vans](../the-whole-fleet.md). In its first night 3 vans ran on one link for 80 to 160 s. In its second, with the leading depot killed, 17 did for 30 s or more,
and 6 of those had not finished after 420 s. Each slowed its two neighbours by a third. All were on lossy links. No answer was wrong.

**Cause.** The test for a shared radio failed by chance, in the first seconds, while links were in slow start and steps were small. The respite is a hundred times what the trial cost, so 6 to 12 pieces
decided minutes. In 6 of the long cases all links together had carried 1.7 to 2.4 times the depot's rate just before the verdict, which one radio cannot do. The vans' own traces were not kept, so this is read from their bytes.

**Fix.** A trial in which all links ever carried clearly more than the depot does alone is no verdict. And a download of 64 MB or more gets three trials, a few seconds apart, before a long respite.

**Tried first.** A second trial for every van, at once. One radio's upload over a night of 40 MB at 600 ms rose from 0.038 to 0.044, past its test's 0.04. A smaller window in that trial changed nothing, in two forms:
the waste is what is already in the neighbour's socket. Tying the extra trials to the size of the download leaves short nights as they were, and raises a first lossy night of 170 MB from 0.02 to 0.03.

**Test.** `one_unlucky_trial_does_not_cost_a_long_night_its_neighbours` took 223 s before, against its limit of 196. The simulated links never failed by chance, in 600 vans' nights.
