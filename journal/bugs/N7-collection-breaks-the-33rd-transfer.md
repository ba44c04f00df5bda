# N7: collection broke the 33rd live transfer

**Found by** an earlier review.

**How it showed.** 40 vans cloned over slow links, each from another mainline, from a depot that kept no old versions. After a
collection, 8 failed with "tree … is no longer kept there".

**Cause.** A replica kept 32 pins for all of its peers together, and a new transfer pushed the oldest out. Also, a mainline was
lent for ten minutes, and each of its trees was pinned only when its own transfer began, which may be later than that.

**Fix.** A pin is named by its tree and its peer, and the bound of 32 is for each peer, so none can push out another's. Lending a
mainline pins all of its large trees at once.

**Test.** `three_hundred_transfers_of_as_many_versions_outlive_a_collection` in the tests of `larch-transfer`.

**Cost.** One small record for each peer and tree. A depot keeps as many old versions as peers are fetching, each for up to six hours after
its last request.
