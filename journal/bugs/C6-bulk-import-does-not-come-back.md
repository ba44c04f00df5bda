# C6. A bulk import did not come back, and its last copy was called delivered

**Found by** an earlier review.

**How it showed.** A restored lone depot had 0 of 150,000 imported rows. `wait --delivered` succeeded on the van that had them.

**Cause.** Vans took no copy of a bulk commit. A receipt asked only about commits that the van had made or kept.

**Fix.** Vans keep bulk commits too. Their two versions travel as differences from the mainlines around their step. A receipt now
covers every commit of the van's mainline: by its id, by an older one and the commits since, or by the whole ledger. Before sending the
whole ledger the van tries its highest 1,024 commits, which is enough to find a restored depot out.

**Test.** `a_bulk_import_comes_back_and_costs_the_van_few_more_bytes` and
`work_is_not_delivered_while_the_depot_lacks_what_it_rests_on`, in `crates/larchdb/tests/backups/the_last_copy_is_never_dropped.rs`.

**Cost.** A kept bulk commit pins the versions before and after it, until a second depot has it or the disk is short. After a split,
`wait --delivered` at the other depot lasts until the depots have met.

**What failed.** `a_wipe_and_its_revert_cost_only_the_work_around_them` rose to 165,676 bytes, where it allows about 75,000. The first
guess was that the step's other work came again with each bulk commit, so values that the other mainline has are now named by rank.
That changed nothing: the depot had dropped the van's old mainline, and the commit came by comparing trees. With no mainlines to refer
to, a bulk commit is now declined, and a lone depot's van counts it in `status` as given up. Dropping the rule that a van takes no
copies with under 128 MiB free made the simulator's van with little room fail its steps, so that rule stayed.
