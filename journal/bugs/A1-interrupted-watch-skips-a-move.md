# A1. An interrupted Python watch skipped a move

**Found by** an earlier review.

**How it showed.** A mirror that resumed from `watch.cursor` after Ctrl-C missed about one key for each interruption.

**Cause.** The native call advanced the watch, and Python raised the pending signal as that call returned, so the move was dropped.

**Fix.** The native watch only looks ahead. The Python object keeps the position, and moves it after the last point at which Python can
run a handler.

**Tests.** `python/tests/test_an_interruption_loses_nothing.py` raises at each call and each native return of `wait`, and then goes on
or resumes.

**Cost.** Three more stamps are hashed for each 50 ms of waiting.

**What failed.** A wholly native `wait` would not do: Python looks for signals right after any native call, before the result is
stored. The same is true of the built-in `next`, so a signal in the last instant of `next(watch)` still lands after the move was
returned. The manual therefore says to keep `moved.cursor` once a move is dealt with.
