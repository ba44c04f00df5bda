# C210. A restored depot that ran `sync` never regained its attachments

**Found by** a review of 0.3.0 on the real programs.

**How it showed.** Its partner went on saying that they were kept twice.

**Cause.** Only the calling end checked the shared copies.

**Fix.** The caller asks the serving end to check too, with the new call `Give`, before it takes what that end owes.

**Tests.** `a_retiring_depot_hands_everything_over.rs`.

**Cost.** Each sync between depots asks about their shared attachments in both directions.
