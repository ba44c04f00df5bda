# C2346. A restored depot's rounds never brought its photos back

**Found by** an independent test.

**How it showed.** The other depot went on counting two copies of each.

**Cause.** Only the depot that began a round learnt what the other lacked.

**Fix.** A round's first bundle names every file that its maker has. The other depot owes the rest again, and its reply carries them.

**Test.** `a_restored_depot_gets_its_files_back_by_the_rounds_that_it_begins`.
