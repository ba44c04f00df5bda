# A replica knows which dates it can vouch for

The index from dates to arrivals is gone. One record, the timeline, lists where the clock went back and where the clone ended. Between two setbacks dates ascend, so a binary search of the arrivals finds a time. An earlier release's store gets its timeline from one pass over its arrivals. Its `date/` records stay, unread.

When a clock goes back, nothing says whether it was ahead before or is behind now. Refusing the whole overlap would let one step dated 1970 end every read by date. So two readings are compared: the nearest date, and the cut that contradicts the fewest dates. If they differ, the time is refused. If they agree and the clock was wrong for most of those steps, the answer follows that clock.

A disk image learns that it went back only from a peer. If it takes a step before that, the time that it lost is not known, and is not refused.
