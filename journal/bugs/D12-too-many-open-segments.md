# D12. The bound on open segments did not hold

**Found by** an earlier review.

**How it showed.** With 1,428 segments, 16 threads and a limit of 1,024 files, a commit failed.

**Cause.** Each thread kept every segment of its batch open, outside the count.

**Fix.** A batch is read a few segments at a time, so that all threads together hold at most half of the bound again.

**Tests.** `a_batch_keeps_few_of_its_segments_open` in `crates/store/tests/store/a_pass_reads_each_leaf_once.rs`.

**Cost.** Under a low limit on files, fewer scattered reads are in flight at once.
