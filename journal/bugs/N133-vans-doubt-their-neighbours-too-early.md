# N133. Vans doubted their neighbours while the night was still unsteady

**Found in** a night of 800 vans, at f370cf42. Its slowest vans ran on one link of three for 15 to 45 s. No answer was wrong.

**Cause.** A van looks again at its [trial of relaying](../when-to-relay.md) once neighbours have sent 3 MB. If they were slower than the depot, or the depot had slowed beside them, it drops them and measures afresh.
In a full fleet that moment comes at about 30 s, when pieces are scarce and depots are at their busiest. A depot that then speeds up prolongs the measure.
The logs have no verdicts. But most of those vans fell to one link after about 3 MB from neighbours.

**Fix.** In a long download that look comes after an eighth of what is missing, and 15 MB at most. Only a van on one radio whose first measure was low pays for that, in uploads.

**Test.** `a_long_night_does_not_doubt_its_neighbours_for_a_slow_start` fails without the fix.
