# What an operator is shown, and how a depot is backed up

## Vans that are not connected

The vans that matter most on a status page are those that are away, and a node knew only its open links.

| Option | Cost |
|---|---|
| Write a record at each change of a peer's head | An fsync for each van and step, in the busiest minutes of the night |
| Spread sightings between depots | A new message, and bytes on thin links, for a page |
| **Keep sightings in memory, and write the changed ones in one batch a minute** | A crash forgets a minute |

The last leaves a depot blind to vans that use another depot, which would show as ever further behind. Mainline already
says what is needed, with no clock: a van's newest commit names the ledger that it was made on. If that is longer than
the one that the van had when last seen, it has moved on elsewhere, and the page says so in place of a false number.

The first run with 1,962 vans showed fresh clones as lacking every commit. A clone does not offer its mainline
while it is unfinished, and it hangs up before it is finished. The test had cloned an empty depot, and so passed. An exchange
now names its head at parting.

"Tonight" is the last 12 hours. A night that starts with the first link after a quiet spell never starts for a fleet with
one van that is always linked, and a fixed hour needs a time zone.

## No script

The pages are made on the server, 100 vans or 50 conflicts at a time. With those vans and 100,001 conflicts they are 13
to 36 KB, take 2 to 10 ms to make, and load in Chromium in under 90 ms. With no script, the content security policy can
forbid all scripts, behind the templates' own escaping. Looking at screenshots found two things that tests could not: a
3 KB binary value filled a phone's screen with escapes, and badges wrapped in every row. JSON sides show only the fields
that differ, since two whole records look alike.

## Health

Vans are away and links fail all day, so only the replica's own disk and data count. A task counts as failing for 45
seconds after a failure, which is over twice the longest pause between retries. Damage first took its count from the
latest slice of the scrub, so damage that a request had met elsewhere on the disk would have been cleared 30 seconds
later. Known damage is now verified again until it is gone. A backup and a scan both fail on it, and a request that meets it starts the repair.

## Backups

`cp -a` of a serving replica is not safe: collection replaces segments and the log rotates while it runs.

| Option | Fault |
|---|---|
| Snapshots of the file system | Safe, but not everyone has them |
| A bundle of all mainline | No identity, members or changes, so it cannot bring back the only depot |
| Hard links to sealed segments | Quick, but the copy shares the original's rot |
| **Hold a session, and copy every node that its records reach** | Reads everything each time |

The session already keeps collection away, so the store needed about twenty lines. Nodes are copied as they are, damage
included, so the copy is verified before the command succeeds. There is no incremental form.

## Running as the wrong user

The service runs as its own user, and its files have mode 600. One `sudo larch put` could leave a segment that only root
can read, and the service would fail later, far from the cause. Commands therefore refuse a replica that another user owns.
