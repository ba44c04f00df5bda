# A6. The morning's page said that nothing had merged

**Found by** an earlier review.

**How it showed.** Work saved at 17:00 and merged at 22:00 was not in "tonight" at 07:00. A van with a fast clock counted for days.

**Cause.** The page went by the time of a commit's last save, on the van's clock.

**Fix.** It goes by when this depot's mainline took the commit, over exactly 12 hours. A new depot's first copy goes by the commits'
own dates. A revoked van counts among those that merged.

**Tests.** `crates/larchdb/tests/http/the_page_is_green_only_when_all_is_in.rs`.

**Cost.** Two more lookups for each of tonight's commits.
