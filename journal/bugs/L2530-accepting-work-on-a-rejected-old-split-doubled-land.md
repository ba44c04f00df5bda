# L2530: Accepting work on a rejected old split doubled land

**Found by** an independent test.

**How it showed.** The office rejected a held split of Larch 0.4, and accepted a later split of its piece. The parent stood over the new pieces.

**Cause.** Merging sets work against a rejected change only where that wrote a lineage.

**Fix.** `accept` refuses a commit that changes such a piece, until those saves are rejected too. A new rule of merging would serve only commits that were held at the upgrade.

**Test.** `work_on_the_piece_of_a_rejected_split_is_not_accepted`, in `crates/larchdb/tests/land/old_splits_lose_no_land.rs`.
