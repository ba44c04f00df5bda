# Choosing a base and a route for each commit

## The problem

A commit had three ways to travel, with cliffs between them: patches if the receiver was on the commit's own mainline, whole
values if not, and comparing trees if it was bulk. Runs of 0.1 showed 1,300 times one delta for a field rewritten in every
record, and 6 times for a commit sent through two neighbours. A returning van that met 40 unsent commits took 417 MB, because each
pull fetched the same ledger.

## A base when no mainline is shared

At full size a van keeps about one old version. So a relay that is one night ahead has often dropped the mainline that a
commit was made on, and the author does not have the relay's yet. Only the last option was built.

| Option | Why not, or why |
|---|---|
| The relay carries the bytes without decoding them | It cannot check them, so "taken" would promise nothing. And if the depot has dropped that mainline too, only the author can help |
| Wait until the author has followed to the relay's mainline | A day's work would wait behind a download of many nights, and for ever on a full disk. A time limit on the wait would be a new cliff |
| Send the keys; the receiver guesses the old values from its own mainline, and mends the guess by comparing trees | Needs nothing shared, and the bytes do not depend on the receiver. Chosen |

For 5,000 edits to 50,000 parcels, with the relay 200 edits ahead, it took 82.5 KB on the link, against 80.8 KB with the
mainline shared and 78.6 KB for the bare delta. We expected spelling out the keys to cost a tenth. It cost 2% here, but these keys
are dense and numeric. Random keys cost their whole length, which is why any shared mainline is tried first.

A bulk commit already keeps the whole version that it started from, so the same form serves it with no keys at all.

## Knowing what the receiver holds

A list of mainlines in each request would be as large as a small commit. Guessing wastes up to 32 KB, since small changes come with
the answer. So the sender asks once for each mainline that commits were made on.

The first version always asked, and failed the simulator's deadline for two depots that meet again at 600 ms. Now a depot assumes that
another has a mainline which it has just passed, and nobody asks about a change that is shorter than the question.

## A new depot's history

A seeded depot pulled about as much as its seed held: 2.0 MB for a store of 50,000 parcels whose later history was 93 KB. The founding import was under the size of
a bulk load, so it came whole. It now comes backwards: its new values as places in the mainline that the clone already has, and
its old values as patches against those.

That figure is of our first attempt, which changed nothing; the second pulls 176 KB. The import was made on the empty mainline, which every replica holds, so "the mainline that it was
made on" won. Holding a version is not the same as it being near.

## One route

A van offered every commit to every neighbour nearer a depot, and to all of them when none had one. Flooding is the quickest way
to make a commit safe, but each van then learns the day twice, once as commits and once as mainline.

Giving a commit to just one van, for good, fails when that van never reaches a depot. So one carrier is chosen, and another only when
the first shows no progress. With no depot in reach, the set of holders grows by one neighbour a minute at each holder. The price is that
a chain of vans with no depot passes work along more slowly than it did.

The grace for a depot to answer ran from the opening of each link, so links that dropped every few seconds never passed it. It now
runs from when the van first found company.

## Not done

A depot still decodes a commit only when all of it has arrived, and nothing is pushed before it is asked for. By counting round trips, a push
would save two, which is 0.1 s at 50 ms. A day of 10,000 parcel edits is one block of the delta, so decoding early would need a decoder that can
stop inside a block.
