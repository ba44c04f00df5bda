# A37. A signal as `next(watch)` returned lost the move

**Found by** work on A1, as a limit of that fix.

**How it showed.** A caller that caught `KeyboardInterrupt` and went on, or resumed from `watch.cursor`, missed one move.

**Cause.** Python looks for signals as a built-in returns, and drops its result if the handler raises. The watch had moved by then.

**Fix.** A move's two snapshots share a native object. If that is dropped while an exception is being raised, and neither snapshot was
ever read, the watch goes back to before the move.

**Tests.** `python/tests/test_an_interruption_loses_nothing.py` raises at each step of `next(watch)`, sends a real signal that Python
first sees as `next` returns, and checks that a move which was read or passed over does not come again.

**Cost.** Three small objects for each move. If threads share a watch and another has taken the next move first, the lost one stays lost.

**What failed.** Two simpler rules were ruled out by reasoning. Giving every unread move again would spin in `for _ in watch`. Going back
for any move that an exception drops would repeat one that a mirror has applied, and then hide a key that changed back.
