# Attachments

**The problem.** A photo was an ordinary value, so it went to every van. Ten of 2 MB from each of 800 crews are 16 GB, or 18 hours of one
2 Mbit/s link, and a note that was saved behind them waited 87 s.

## Custody

The rule is one pure function, `Holding::place`. A test walks every state of one van and three depots, with one depot wiped or lost
at any moment and any belief as stale as it can be. It checks that a copy always exists, and that two can always be made again.

| Question | Options | Chosen, and why |
|---|---|---|
| Which two depots? | Place each id by a hash over the roster | No. A van reaches one depot, so most would cross twice, and a new depot would move terabytes |
| | **The depot that took it, and a partner chosen by hash among those in reach** | It is recorded, and never moves unless the partner is revoked or says that it lacks it |
| When may a van let go? | Add up what each depot has ever said | No. A depot that said so may have been wiped since, and then the count is of one copy |
| | **Only on one depot's latest word that two have it** | The word is signed over a nonce, so it can come through neighbours |
| How is a lost copy noticed? | A number for each depot's life | It misses a failed volume under a sound store |
| | **Ask about every shared id at each new link, and daily** | One rule covers restores, volumes and damage. It costs about 80 bytes an id, and gives way to edits |
| How is one found? | An index of all ids on every depot | 29 million records each, in ten years |
| | **Ask the linked depots, and pass the pieces through** | Nothing is stored on the way, so a read takes no room on a depot |

The id is the hash of the key, the bytes' hash, a nonce and the author's key. With a random id, a limited member could have signed
another member's id with a key of its own.

A purge is not a `Fact`. That enum is positional, so 0.2 could not have read a roster with one. Purges have their own comparison, by 16 sums.

## Moving the bytes

The parcels' layout is reused, and their `Swarm` is not. A swarm tells its peers what it holds, which a limited member must not hear. It is
pulled, so the sender cannot make it give way. And its shelf deletes a file with a bad sector, which here may be the last copy.

Edits go first in two ways. The link sends the background channel's bulk only when no other lane waits, but for one frame in 64. And an
upload pauses while other cargo is coming down, because its queue would delay the requests for that.

The window is the best recent rate times some round trips. Only the longest path cares how many. One run each of `time_attachments.py`, at
600 ms and 1% loss, with an unoptimised build on a loaded machine:

| Round trips | Up | Down | A note during the upload, median (usually 1.1 s) |
|--:|--:|--:|--:|
| 2 | 0.81 | 0.87 | 2.7 s |
| 2.5 | 0.84 | 0.88 | 2.7 s |
| **3** | 0.86 | 0.88 | 2.7 s |
| 4 | 0.86 | 0.89 | 2.2 s |

Past 3 the link gains nothing, and a real queue, unlike the relay's short one, would grow. The gains of the two ways of giving way were not measured apart.

## What went wrong on the way

- Pieces that had arrived were dropped with the link's task, so a cut on a fast link cost the whole window. They are now written by a task that outlasts the link.
- Answers overtake each other, so stopping at the first failed call also threw away whole pieces.
- A van that had only fetched took itself for one with no attachments, and did not ask about purges.
- The first timing of a note measured the van's own budget for sealing, and not the link. The script now commits each note.
- One more `select!` around a link's conversation overflowed the stack of unoptimised builds. That future is now boxed.

## Attachments, measured

`benches/scripts/time_attachments.py` sends ten photos of 2 MB over the [fleet runner's](../testing/fleet/README.md) 2 Mbit/s relay. The share of the link counts only
the photos' own bytes, from the first command to the last, so packet headers leave at most 0.96. These are single runs on a loaded machine.

| Round trip, and loss | Share of the link, up | Down | A committed note reaches mainline in | The same during the upload: median, and worst of 8 |
|---|--:|--:|--:|--:|
| 50 ms | 0.94 | 0.95 | 0.3 s | 1.0 s, 1.1 s |
| 200 ms, 0.5% | 0.91 | 0.93 | 0.5 s | 1.3 s, 1.5 s |
| 600 ms, 1% | 0.86 | 0.88 | 1.1 s | 2.7 s, 3.8 s |

In its night, six vans on those paths each send 2 MB of edits, and take the others'. That took 57 to 58 s, and with ten photos a crew
0.995 to 1.022 times as long (three pairs of runs).

On the same machine, with the file in the system's cache. `dd` copies 1 GB durably there in 0.6 s.

| | Attach 2 MB | Read it | Attach 1 GB | Read it |
|---|--:|--:|--:|--:|
| Command line | 25 ms | 15 ms | 1.6 s | 0.6 s |
| Python | 15 ms | 2 ms | 1.8 s | 0.6 s |
| HTTP | 14 ms | 4 ms | 2.6 s | 1.1 s |

Over the loopback interface 1 GB reaches a depot in 6.9 s, and is fetched in 6.1 s. Attaching 4.4 GB takes 35 MB of memory.
