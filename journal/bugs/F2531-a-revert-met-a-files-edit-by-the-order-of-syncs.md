# F2531: A revert met a file's edit by the order of syncs

**Found by** random stories of survey crews, seeds 156 and 505.

**How it showed.** A file showed a sale that was then reverted, and changed another field. The sale stayed if the file was saved before the revert reached the van.

**Cause.** Only an edit that met other work was committed by field.

**Open.** [Committing every edit by field](../edits-in-files.md#every-edit-by-field) mended it, and was undone.

**Test.** [A script](../../checks/open_bugs/a-revert-meets-a-files-edit-by-the-order-of-syncs.py) that is expected to fail.
