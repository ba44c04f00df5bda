# Checks that are too loose

Independent readings of the changes to oracles found these. Each has yet to be tightened.

- The simulator reads a cancellation from the commit that Larch made, and not from the user's `revert`. So does `overrules` in the review model. Only the crew model checks who may cancel what.
- The review model counts a key once in a step, ties holds by all of a rejection's pending commits, and lets `is_choice` excuse R525. Its last long search failed 8 of 6,000 histories. The oracle was changed for seven of them and Larch for one, and only 200 have run since.
- Every simulated `wait` excuses local branches, so the default is not simulated.
- The simulator permits the join of S168 without requiring it.
