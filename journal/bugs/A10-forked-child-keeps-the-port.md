# A10. A forked child kept the port and the report of links

**Found by** an earlier review.

**How it showed.** After `stop()`, the port was in use and `status` said "Linked", for as long as an idle child lived.

**Cause.** Only the store's lock file was kept from children.

**Fix.** The same fork handler now covers both listeners and the report, through `ParentOnly`.

**Tests.** `python/tests/test_nothing_hangs.py`.

**Cost.** None. A child still shares the sockets of open links, so a peer notices their end only by its heartbeat.
