# A202. An interrupted scan of a transaction ended as if whole

**Found by** the review of clients.

**Cause.** It was a generator, which ends quietly after an exception. `Writes` dropped the item in hand.

**Fix.** The scan goes on failing unless its generator reached the end. Keys, values and writes pass through no Python frame.

**Test.** `test_an_interrupted_iterator_is_whole_or_goes_on_failing`
