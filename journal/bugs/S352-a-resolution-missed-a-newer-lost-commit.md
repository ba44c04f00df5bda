# S352. A resolution missed a lost commit that was newer than its sides

**Found by** the crew model, at seed 590000168 with `--with fields`.

**How it showed.** A conflict that was settled while a commit was written off opened again when that commit turned up.

**Cause.** A resolution names [rule 10](../rule-10.md) only near a write-off, and looked for one only below its newest side. A side need not name the edit that carried the lost field, so the lost commit can be higher.

**Fix.** It looks as far above the sides as below them.

**Tests.** `nor_does_a_lost_write_that_is_newer_than_every_side`, in `testing/model/tests/a_late_commit_stays_settled.rs`, and three there that had been expected to fail.
