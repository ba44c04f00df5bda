# A20. Two threads on one Python iterator corrupted memory

**Found by** an audit.

**How it showed.** Threads that shared a `diff` aborted in `malloc`, or saw it end after one change.

**Cause.** `itertools.chain` held the only reference to the native stream. It drops its source on any error, so the second thread's
"busy" error freed the stream under the first.

**Fix.** Streams give single items, and `__next__` takes a reference of its own. An iterator that an exception cut short goes on
raising, where it used to end as if complete.

**Tests.** `python/tests/test_an_interruption_loses_nothing.py`.

**Cost.** None measured.
