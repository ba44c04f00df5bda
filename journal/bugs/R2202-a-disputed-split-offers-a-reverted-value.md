# R2202. A disputed split offers a reverted value

**Found by** `python -m checks.taking_back`, seed 100226. It is open.

**How it showed.** A crew corrected a lot and renumbered it in one commit, while the office reverted the wrong value and deleted the lot. The conflict offered the reverted value as the lot's record.

**Cause.** From reading: `dispute_deletion` takes that side from the commit's old state, and not from the record that was renumbered. A fix needs a new rule of merging, and has not been tried.

**Test.** `checks/open_bugs/a-disputed-split-offers-a-reverted-value.sh`, which is expected to fail.
