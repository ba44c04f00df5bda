# C645. A last copy stayed in a retiring depot's cache

**Found by** a review of the fixes to attachments.

**How it showed.** A depot had read a photo whose keeper was then restored from before it. It was retired with exit code 0, and the photo went with it.

**Cause.** A handover left out the cache, which was kept only when a depot was revoked.

**Fix.** A sync or round of bundles between depots asks about the cache too. What the other lacks is kept, and handed over. A depot also keeps whatever it fetches from a van.

**Test.** `a_depot_hands_over_what_it_has_only_read`

**Cost.** With three depots or more, such a file can end up kept by more than two.
