# Depots share their members' calls

**Problem.** A depot knew only its own links. It listed vans that had called another depot as silent, the packaged alerts fired for them, and a depot that was cut off said "Healthy".

| Option | Outcome |
|---|---|
| Infer calls from mainline | Built earlier. A van with nothing to send leaves no trace |
| Let Prometheus scrape every depot | Does nothing for the page or `members` |
| Put calls in the roster's signed facts | Not built. Facts last for ever, and calls change all day |
| A log for each link | Not built. Among 8 depots each report would arrive 7 times |
| Each depot numbers its reports, and the others ask for what follows the last number they have | Chosen |

**Why.** A report reaches each depot once, by any path. There is one record for each member and depot, so nothing grows with age. A number also comes with a time, which says how old the knowledge is.

A linked member that has its depot's mainline is reported as keeping up, or each step would send a report for every member. A linked member's position is reported at most once a minute.
Times are shifted to the receiver's clock, so a depot whose clock is ahead does not win for ever. Numbers start from the time, so a restored depot does not repeat one.

While any depot is out of touch, no van is called silent. Doubting only the vans that last called that depot would be wrong after a failover.

**Size.** `only_the_calls_that_changed_travel_in_a_fleet_of_20_800` holds a first exchange to 80 bytes a member, one change to 200 bytes, and an answer with none to 16.
