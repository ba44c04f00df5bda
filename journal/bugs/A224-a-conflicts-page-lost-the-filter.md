# A224. A conflict's own page lost the filter

**Found by** the review of the status page.

**Cause.** Its links had only the key.

**Fix.** They carry the filter.

**Test.** `a_conflicts_own_page_leads_back_to_its_filtered_list`
