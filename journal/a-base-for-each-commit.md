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

### What other shapes showed

That 2% flattered it. Measured on every shape, three days' commits to a depot that had dropped their mainline cost up to 1.86 times direct, and 40 commits
to a van that was behind cost 1.82. There were three causes, and we mended each where it arose (250,000 records, one run each):

| Change | To the depot: parcels, random keys | To the van: parcels, random keys |
|---|--:|--:|
| Whole keys, guessed from the receiver's mainline | 1.16, 1.86 | 1.27, 1.82 |
| Only enough of a key to tell it from its neighbour; a depot undoes later writes through its index | 1.12, 1.17 | 1.30, 1.33 |
| The receiver guesses mainline's values, and the crew's own earlier edits follow as patches | 1.05, 1.08 | 1.07, 1.24 |

A wrong guess costs a whole value, where a patch would cost a tenth of one. A van that is behind has no commits to undo, so it still pays that for each key
that mainline has changed. It could wait for the sender's mainline and then pay nothing, and would fetch the ledger only once. We kept the commits first, for the reason in the table above.

## A revert on a van

A van that reverted a wipe uploaded every value again, although the depot keeps the mainline from before a large loss for just this case. The depot's own reverts
already used it. The sender now samples 64 of the commit's new values against each such mainline, and picks from the one that has over an eighth of them.

That took parcels from 1.0 times the lost data to 0.002, but random keys only to 0.27. We had forgotten the marks, which name every withdrawn key, and were spelt out. They
now go by rank in every form of commit, which gives 0.0005. The van's peak rose from 137 to about 570 MiB for 125,000 keys. We blamed looking the keys up one by one, but batches changed nothing.
The likelier cause is that the codec now reads each key's old value, as it does for a rewrite of every record.

Values of 4 KB still came whole, which only the run on every shape showed. The sample compared links, and a link holds its place on disk as well as its hash.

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

A carrier counted as having a way to a depot whenever it looked as near as the van itself. A van that tried other links each minute changed its own distance each time,
and for a moment a carrier *behind* it passed that test, so the wait for a second carrier never ran out. One simulated fleet in 3,000 stalled so. Time with a way now only works off time without one.

A depot that waited for a large commit listed it as missing, and its author then offered it to every neighbour. A van that is linked to a depot no longer does that for commits in its inbox.

## Not done

A commit is not pushed before it is asked for. By counting round trips, a push would save two, which is 0.1 s at 50 ms.
