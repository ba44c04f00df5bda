# S492. An import saved a row, and said that nothing had changed

**Found by** a test of the fix for S168.

**How it showed.** A van imported a plain row that repeated a side of an unmerged conflict. It was told "Nothing changed", but the value then outlasted its first writer's revert.

**Cause.** Such a row is saved on purpose, since the depot may drop that side. The report counted it only as unchanged.

**Fix.** The import counts it as `restated`, names its key and says what that means.

**Test.** `an_import_that_only_repeats_a_guess_says_that_it_saved`.
