# Checks that are too loose

Independent readings of the changes to oracles found these. Each has yet to be tightened.

- The simulator reads a cancellation from the commit that Larch made, and not from the user's `revert`. So does `overrules` in the review model. Only the crew model checks who may cancel what.
- The review model counts a key once in a step, ties holds by all of a rejection's pending commits, and lets `is_choice` excuse R525. Its last long search failed 8 of 6,000 histories. The oracle was changed for seven of them and Larch for one, and only 200 have run since.
- Every simulated `wait` excuses local branches, so the default is not simulated.
- The crew model takes three refusals at their word: that a merge can no longer be undone, that another crew's branch rests on work which is not here, and that a van with open saves has nothing left to revert.
- Among devices, the simulator's values never recur, and it has no undo or revert. It takes a device's word that a reply is stale, and a device may lose sight of any mainline from before a depot's restore. The model of devices covers all but the reply.
