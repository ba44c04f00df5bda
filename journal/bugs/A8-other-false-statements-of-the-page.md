# A8. The page made other false statements

**Found by** an earlier review.

**How it showed.** A paused van said "None is held up", and had never seen the depot that it had just synced with. A morning's call
stood for the evening's. A killed depot forgot vans, one that used bundles was behind, and two tabs counted vans differently.

**Cause.** Only a serving depot stored sightings, once a minute. The rest was wording that ignored what `status` knew.

**Fix.** Every replica stores a sighting when a link ends, and the page reads those of other processes. A van is due again once its
last merged work is 18 hours old. Work that came without being offered on the last link means that the van syncs elsewhere.

**Tests.** `crates/larchdb/tests/http/the_page_is_green_only_when_all_is_in.rs`.

**Cost.** A `sync` or a `clone` makes one more small durable write. A van that merged at noon and called that night reads as not heard
from at 06:00.

**What failed.** The night of `main@evening` would not do as "tonight". An edit at the depot at 13:00 begins one that is over by 07:00,
and every van would then be absent each morning. A morning's call that itself delivers work still counts for 12 hours.
