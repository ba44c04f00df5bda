# N17: one forged commit stopped all publishing

Found by an earlier review.

**How it showed.** A commit that claimed format 1 carried a conflict whose author was 12 MiB of control characters. It merged, and then
no step could be published: "a value of 75497512 bytes is too long". Revoking the van did not help.

**Cause.** A step spells each conflict's outline as JSON, in one value. JSON takes six bytes for such a character, so a legal entry
gave an outline that was longer than any value may be.

**Fix.** An entry whose outline would be too long travels whole, as `Item::Apart`. An entry is itself a value, so that always fits.
A depot also publishes a step without a delta if the encoder fails in any other way. That alone would not do: a van that has only
bundles cannot compare trees.

**What was not done.** Refusing such labels on receipt was the first plan. But a depot may have merged the commit already, and then a
second depot, or a clone, that refused it could never reach the same mainline. A member may write 12 MiB as a value in any case.

**Cost.** A new kind of item in a step, which appears only where encoding used to fail. An older van cannot read it.

**Test.** `a_conflict_with_a_huge_label_still_travels_in_a_step`, in `crates/larchdb/src/tests/false_commits_never_block_mainline.rs`.
