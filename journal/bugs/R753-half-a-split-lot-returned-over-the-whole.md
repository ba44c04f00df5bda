# R753. Half of a split lot returned over the whole

**Found by** the review of R201's third fix, with a script on real processes.

**How it showed.** A crew split a lot so that one piece kept its key, and wiped both. After the rejection that piece replaced the whole lot.

**Cause.** Only new keys were kept back when a lineage had gone.

**Fix.** So is the parent's key. Both pieces are tagged.

**Test.** `no_piece_of_a_wiped_split_returns_alone`.
