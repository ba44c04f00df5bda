# Following a depot into PostgreSQL

**Problem.** An office wants mainline in a table, and either end may stop at any time.

The example writes each move and its cursor in one transaction. It uses HTTP and not the Python package, so that it can run on another machine with a token that only reads.
With no cursor, or one that has expired, it loads a scan and goes on from the scan's stamp.

`python -m checks.postgres --seconds 90` ran it against PostgreSQL 15, with 20,000 keys and two vans that made 665 commits, conflicts and binary values among them.
The depot was killed 11 times, the follower 12 and PostgreSQL 15, and the cursor was spoilt 9 times. The table equalled its cursor's mainline at all 47 looks, and mainline at the end.

The first form of the check compared nothing on the way, since it gave `scan` a stamp, which is no revision. It now fails unless it has compared some version.
