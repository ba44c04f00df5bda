# A replica knows which dates it can vouch for

The index from dates to arrivals is gone. One record, the timeline, lists where the clock went back and where the clone ended. Between two setbacks dates ascend, so a binary search of the arrivals finds a time. An earlier release's store gets its timeline from one pass over its arrivals. Its `date/` records stay, unread.

When a clock goes back, nothing says whether it was ahead before or is behind now. Refusing the whole overlap would let one step dated 1970 end every read by date. So two readings are compared: the nearest date, and the cut that contradicts the fewest dates. If they differ, the time is refused. If they agree and the clock was wrong for most of those steps, the answer follows that clock.

## Disk images

A disk image learns that it went back only from a peer, and may have taken steps by then. So it has to find the gap among its steps.

A lost commit of its own has a date, which lies in the gap. A lost step has none, so the depot fetches that mainline's ledger from the peer. The image started after the last of those commits was sealed, and before it took one that the ledger lacks. It refuses the time between the steps on either side. That can include a few steps from before the image was made. It trusts the clocks that sealed those commits not to be far ahead.

The gap includes the second of the last step before it, since the original may have merged more in that second. A time with a fraction is also refused in the second in which the gap ends.

A peer's first news says how long it has had its mainline. That was rejected as a bound, since a lost mainline can reach a peer through another. It still tells whether a known gap explains the mainline,
so a second loss within the week is found, and it serves if the ledger does not come. It is an age and not a date, so a clock that is steadily wrong does no harm.

Depots that were [cloned from an image](a-clone-answers-for-its-sources-dates.md) find the same gap.

Until a peer shows it something, an image has the same bytes as a depot that was switched off for that time, for which the old mainline is the right answer. [No replica can tell the two apart](what-survives-a-restore.md#what-is-left).
