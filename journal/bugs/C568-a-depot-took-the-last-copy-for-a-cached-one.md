# C568. A depot took the last copy for a cached one

**Found by** a review of custody on the real programs.

**How it showed.** A depot had read a photo whose only keeper was then lost and revoked. It was retired with exit code 0, and the photo went with it.

**Cause.** What was fetched stayed in the cache, whatever became of its keepers.

**Fix.** When a depot is revoked, each other depot keeps what is in its cache, and gives it to a partner.

**Test.** `a_depot_keeps_what_it_has_read_once_another_is_lost`

**Cost.** Each such revocation can add one cache's worth of copies for each depot and its partner.
