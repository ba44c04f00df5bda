# X2165. A van reported a mainline that its depot had

**Found by** a night of 800 vans with a slow depot, in which vans made 35 empty commits after the day had merged. An independent test traced it. Each such commit gives the whole fleet one more step.

**Cause.** A van that follows another chain on the side takes every depot to lack its commits, however far ahead that depot is. If the side chain took over 60 s to download, the van reported its mainline as lost.

**Fix.** The wait lasts until the steps in hand have been applied or given up. The van then fetches the depot's ledger, and reports only if that really lacks one of its commits.
We did not let any download renew the whole minute, because a van beside a busy depot would then never report a mainline that is truly lost.

**Test.** `it_reports_no_mainline_whose_commits_the_new_depot_has_come_to_have`.
