# F2531: A revert met a file's edit by the order of syncs

**Found by** random stories of survey crews, seeds 156 and 505.

**How it showed.** A file showed a sale that was then reverted, and changed another field. The sale stayed if the file was saved before the revert reached the van.

**Cause.** Only an edit that met other work was committed by field.

**Open.** [Committing every edit by field](../edits-in-files.md#every-edit-by-field) mended it, and was undone.

What is left needs a third way to merge: by field against a withdrawal, and whole against concurrent work. A commit has only one flag for both, so that is a new rule in the merge and in its model, and was not built.
The order that ends badly ends just as a `put` of that record would, which is what such a fleet has asked for.

A split kept a reverted sale in the same order. That lies in the merge, and is [still open](L3206-a-split-kept-a-sale-that-was-reverted.md).

**Test.** [A script](../../checks/open_bugs/a-revert-meets-a-files-edit-by-the-order-of-syncs.py) that is expected to fail.
