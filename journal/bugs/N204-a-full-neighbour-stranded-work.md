# N204. A full neighbour stranded work that had a longer way

**Found by** the review of the night.

**Cause.** Only nearer vans carry, and the distance still counted the way through the full one.

**Fix.** A neighbour that cannot store this van's work counts as five links further off.

**Test.** `work_goes_round_a_full_neighbour`
