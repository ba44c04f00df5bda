# A207. An import over HTTP refused its guard

**Found by** the review of clients.

**Cause.** Routes that make a name were told by their parameter `name`, which import has too.

**Fix.** They are told by their paths.

**Test.** `an_import_takes_a_guard`
