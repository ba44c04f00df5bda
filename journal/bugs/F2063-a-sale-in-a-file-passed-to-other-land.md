# F2063: A sale in a file passed to other land

**Found by** an independent test.

**How it showed.** Another crew swapped or shifted numbers, and the van synced first. The check-in, or the import (F2064, F2065), gave the buyer the neighbour's lot.

**Cause.** Files were merged by values alone.

**Fix.** An edit clashes if the key's outline or lineage has changed since the file showed it. See [One meeting for a file's edits](../edits-in-files.md).

**Test.** `a_sale_stays_with_its_land_when_numbers_are_swapped`, in `crates/larchdb/tests/files/a_files_edit_ends_as_a_commits_would.rs`.

**Cost.** An edit of a field now conflicts with another crew's corrected outline, as a commit's does.
