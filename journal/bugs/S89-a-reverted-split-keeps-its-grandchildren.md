# S89. A reverted split keeps its grandchildren

**Open.** `checks/open_bugs/reverted-split-keeps-its-grandchildren.sh` shows it.

**How it shows.** A parcel is split, and one child is split again. Reverting the first split brings the parent back beside the grandchildren, and `verify` names nothing.

**Cause.** A revert withdraws one commit's writes, and does not follow lineage to later splits.
