# M2120. Saves failed as full until a collection ended

**Found by** an independent test.

**How it showed.** A collection began on a full disk, and room then came back. With 335 of 400 MiB free, 39 of 60 saves failed until it ended.

**Cause.** A writer that could not top up the reserve, because a collection was using it, failed without looking at the disk.

**Fix.** It goes on if its bytes fit beside the largest reserve. That was already the rule for a reserve that is lent to another thread.

**Test.** `saves_go_on_beside_a_collection_as_soon_as_room_comes_back`, in the store.
