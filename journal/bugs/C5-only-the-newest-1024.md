# C5. Vans kept only a lone depot's newest 1,024 commits

**Found by** an earlier review.

**How it showed.** The depot made 1,100 commits between two visits. After its restore the oldest 76 were nowhere, and everything waited
for them.

**Cause.** A van asked for at most 1,024 commits and 100,000 edits, and then marked the whole ledger as asked for.

**Fix.** The list of C4 is worked off in rounds until it is empty, with no limit on commits or edits.

**Test.** `any_number_of_a_lone_depots_commits_come_back`, in `crates/larchdb/tests/backups/the_last_copy_is_never_dropped.rs`.

**Cost.** See [keeping the last copy](../keeping-the-last-copy.md).
