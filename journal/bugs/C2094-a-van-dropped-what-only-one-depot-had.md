# C2094. A van with room to spare dropped photos that only one depot had

**Found by** an independent test.

**How it showed.** The only depot was restored. The keys came back, and their files did not.

**Cause.** A delivered file counted against the cache's limit at once.

**Fix.** While the fleet has one depot, delivered files may take as much again as is free on the disk. They go last, and only for a job that needs their room.

**Test.** `what_only_one_depot_has_outlasts_the_caches_limit_and_gives_way_to_a_job`.
