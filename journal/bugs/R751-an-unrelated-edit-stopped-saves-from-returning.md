# R751. An unrelated edit stopped wiped saves from returning

**Found by** the review of R201's third fix, with a script on real processes. No release has this bug.

**How it showed.** They were only tagged if the crew had since deleted or undone another key, or another crew had deleted a wiped one.

**Cause.** The van told from values what was rejected, and took later work for the rejection. Any withdrawal put all the saves in doubt.

**Fix.** It also goes by the rejection's number of keys. Only the withdrawal of a deletion puts the saves in doubt.

**Test.** `work_on_other_keys_stops_no_save_from_returning`.
