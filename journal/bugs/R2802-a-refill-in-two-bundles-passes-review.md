# R2802. A refill in two bundles passes review

**Found by** an independent test of review.

**How it showed.** A crew entered 40 records anew over a reverted wipe, and sent them in two bundles on one day. All merged, where the limit was 25.

**Cause.** From reading: `Days::follow` skips commits that only add keys, so a refill that has merged never counts.

**Open.** No fix has been tried.

**Test.** [A script](../../checks/open_bugs/a-refill-in-two-bundles-passes-review.py) that is expected to fail.
