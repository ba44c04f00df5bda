# N34: three stalls that were found by reading

An earlier review suspected each, and had no reproducer.

| Stall | Cause | Fix | Test |
|---|---|---|---|
| No download ends under about 400 bytes a second | A peer that gave no whole piece in 80 s was given up, with the start of that piece | Each 1,000 bytes of a piece count as progress. A peer can now hold a fetch with that much a minute | `a_link_on_which_one_piece_takes_minutes_still_delivers`, in `crates/transfer/tests/parcels/cuts.rs` |
| Two vans in a yard may not meet for an hour | `mdns-sd` doubles the gap between queries up to an hour, and only one van of a pair dials | After a minute with no event, the search starts afresh. That costs about seven queries in two minutes | None. It was confirmed in the library's source, and not reproduced |
| A new depot may name a mainline that it lacks as a start | Starting again from a restored source dropped its mainlines, but not the list of those before a loss | That list is dropped too | None. It was not reproduced |

**Suspected, and sound.** `clone --seed` from a replica or bundle that is ahead of the source succeeds at the first try, for a van and for a depot. A collection that drops
the base of a queued step makes the van ask the way again, and reports nothing. `bundle apply` beside an open transaction moved mainline, waited to move the default branch,
and exited with 0 when the transaction ended, on a van and on a depot.
