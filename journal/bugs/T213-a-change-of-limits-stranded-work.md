# T213: a change of limits stranded work (also T215)

**Found by** a review of the guards on members.

**How it showed.** After narrowing, one earlier save failed every sync for good. After widening, unsent commits were barred.

**Cause.** Saves were sealed with the new certificate, which forbade them. An adoption counted only between equal limits.

**Fix.** `rekey` seals saves with the old key before it takes narrower limits, and drops the lost ranges. A device refuses while it has unmerged work in them. An adoption counts if the new key could have made the commit. Any other commit is barred until an operator accepts it, or the member could go on writing with its old key.

**Test.** `a_change_of_ranges_strands_no_work` in `a_member_stays_within_its_limits.rs`.
The case that first showed it lifted `--read-only` with a plain `invite`, which [now keeps limits](T202-a-replacement-had-no-limits.md).
`a_save_from_before_a_spell_as_a_reader_merges_afterwards` takes those steps, and lifts them explicitly.
