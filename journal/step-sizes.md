# How big a step of mainline is, and when a van applies it

**The problem.** A depot merges a step, encodes it, and only then serves it, so links idle while the first is made. Large steps
are cheaper in every other way. A key costs a bit less each time a step doubles. And among 2 billion keys, a step of 250,000 edits
rewrites nearly a parent for each leaf, where one of 4 million shares each parent among three. That last figure is worked out
from 1.4 million parents, and not measured: no machine of ours held that much.

| Rule | A step takes | Edits | A van applies it |
|---|---|---|---|
| First (178cd9c) | a quarter of the backlog | 30,000 to 250,000 | when it has all of it |
| Second (ab9d9b4, up to 6114644) | half the backlog, and at most three times the last step | 3,000 to 250,000 | the same |
| Third (2d33c1c) | what the depot can make before links run dry | 3,000 to 4 million | while it downloads |
| Kept | the same, by the vans' measured speed, and a minute's worth at most | 3,000 to 4 million | the same |

The second rule beat the first by 27% on a night of 18,000 edits (2.51 s against 3.43), for 3% more bytes and 39% more of a van's
processor. It could not make steps larger, because a van's last step was applied after its last byte.

## Applying as it arrives

We had turned this down once, because a half-written tree would stay alive for as long as a link stalls. The answer is not to keep
it alive but to save it. Blocks come in key order, so any run of them gives a whole canonical tree, new up to some key and old beyond.
That goes in one record with the position in the parcel. No thread waits, collection sees the trees like any others, and a restart
resumes. It also paces itself: a van that is behind finds more blocks, and decodes them on more cores.

| Other design | Why not |
|---|---|
| Small steps, and the van applies its backlog in one pass | Each step is coded by ranks in the one before, so the van would need those trees anyway |
| One step for the night, served as it is merged | The best bytes, by perhaps 1%. But a step is signed over all its pieces, and a van whose link closes early would have nothing |

Neither was built.

## Sizing by time

Doubling each step is safe only if a depot is about three times faster than a van's links, and an 8-core depot is not, against three links.
So the leader times its own merging and encoding, and reckons when a van with three links will have drained what it has made.

Followers used to learn of a step when the leader had published it, and then spent as long again. With large steps that would have
doubled the wait for seven vans in eight. The leader now names the commits before it merges. That also replaced a rule of thumb, by which a depot
counted another as its equal for 8 s. Vans with no depot would likewise have waited a whole step for each hop, so relays announce what they are downloading.

60 vans of 10,000 edits and 2 depots, 25 million keys, on separate machines. One run each. The new build also had a quicker merge and cache.

| | One link: 6114644 | 2d33c1c | Three links: 6114644 | 2d33c1c |
|---|--:|--:|--:|--:|
| Night, median and worst, s | 47.2, 49.2 | 46.7, 48.3 | 30.8, 36.3 | 24.9, 31.2 |
| Steps | 19 | 12 | 19 | 11 |
| The follower's lag at the end, s | 2.8 | none | 2.6 | none |
| A van's download, KB | 10,248 | 10,173 | 10,280 | 10,236 |
| A van's processor, s | 27.5 | 23.9 | 29.5 | 24.7 |

With one link the link was already the limit, and the gain is small. We had expected more.

## Measuring the vans

The third rule took every van for one with three links of 2 Mbit/s. On quicker links it let them run dry. On slower ones, or with vans
that are held up by their disks, it made small steps for no reason. And one step could hold most of the day: on a night of 800 vans
they had nothing new to read for over two minutes.

| Where the speed could come from | Verdict |
|---|---|
| The depot's own link to each van | It sees a third of what a van takes in, and nothing of its disk. Not built |
| Each van reports its rate | One more message, and no van knows its rate when the night starts. Not built |
| No speed: each step is a fixed multiple of the last | The safe multiple is the ratio of the two speeds, which is what is unknown. Not built |
| **The time between the mainlines that vans say they have reached** | They say so already. It covers all links, the processor and the disk |

Only a step that was waiting for the vans is timed, since any other shows their round trips. Until one has been, each step is half as
large again as the last. That costs about four more small steps than knowing the speed beforehand, with 6% of the edits in them.

The table is from a model, the one in `sync/pacing/tests.rs`, and not from real nights: 8 million edits of 17 bytes, in commits of 10,000, with 0.3 s of
latency each way. *Parents* is the inner nodes that a van rewrites for each edit, worked out for 1.4 million of them. Four equal steps
would give 0.53, and 32 would give 0.92.

| Depot, µs an edit | Vans, KB/s | Rule | Steps | Night, s | Longest step, s | Parents |
|--:|--:|---|--:|--:|--:|--:|
| 6 | 720 | third | 7 | 190 | 94 | 0.47 |
| | | measured, no limit | 11 | 190 | 94 | 0.51 |
| | | **measured, a minute** | 12 | 190 | 60 | 0.56 |
| | | measured, 20 s | 17 | 190 | 20 | 0.77 |
| 6 | 240 | third | 7 | 567 | 283 | 0.47 |
| | | **measured, a minute** | 18 | 567 | 60 | 0.77 |
| 4 | 3,000 | third | 6 | 58 | 23 | 0.42 |
| | | **measured, a minute** | 12 | 46 | 16 | 0.59 |
| 24 | 720 | third | 14 | 191 | 48 | 0.65 |
| | | **measured, a minute** | 15 | 191 | 52 | 0.68 |
| 40 | 720 | either | 22 | 201 | 21, 18 | 0.83, 0.84 |
| 40 | 240 | third | 22 | 568 | 64 | 0.83 |
| | | **measured, a minute** | 16 | 568 | 60 | 0.77 |

A minute costs a tenth more parents than no limit on three links, and 20 s would cost half as many again. On one link a minute costs more, but such a van
has three times as long to write them. Its keys also take about 1.4 bits more each, which is 1% of its bytes.

**A wrong guess:** we thought that the rule was why a night had some 30 steps. But with a quick depot the third rule made 7. Steps can grow only by
the ratio of the depot's speed to the vans', so what makes them few is a quicker depot.

Our first forecast gave every unpublished step the time of the last one. A slow depot then thought that it had more time than it did, and its night took 216 s.

## Who gets the depot's cores

Hundreds of commits arrive in the first seconds, and decoding them competes with the steps that links are waiting for. It took four tries.

| Rule | What a night showed |
|---|---|
| A commit for each core, in order of arrival | Eight commits of 107,000 edits filled the thread pool's queue, and the leader's first merge ended 13 s after a follower's. With 300 commits of 10,000, steps came at 21,000 edits a second, and links ran dry for 1.5 s |
| A large commit counts as several cores, and one that a step needs goes first | The first mainline reached all depots by 18 s, not 26 |
| Also, decoding gets a quarter of the cores while a step is made (d1fbcc3) | With 400 commits, steps came at 70,000 edits a second and no link that we traced ran dry. With 800 they came at only 40,000: the merge had too little to take, steps stayed small, and small steps are slow |
| Kept: that, but only while enough is decoded for the next step to grow | Not measured on separate machines: none could be had. The nights in `docs/evidence/night.md` ran before it |

A forecast also needs correcting. A million small edits after 3,000 large ones put it 38 hours ahead, and the next night began with one huge step.
Review found that, and no night had.

## Fewer steps, sooner

In the night of 745 vans the leader made 14 to 24 steps, where 0.1 made 9 by assuming the vans' speed. We played that night in a throwaway model: 800,000 edits of 170 bytes, a depot
that merges 40,000 a second, and half a second of latency each way. It showed two causes. Vans on long links take seconds to show their speed, and the depot made a dozen small steps meanwhile.
And the limit of a minute cut up the bulk of the day, which is where a van's work is. *Leaves* is how many a van rewrites for each edit, worked out for 270,000 of them.

| Rule | Steps | Leaves | The same model on the real day: steps, and parents for each edit |
|---|--:|--:|---|
| Before | 18 | 0.77 | 11, 0.56 |
| Until the speed is known, take the vans to be just about to reach their next step | 11 | 0.74 | 10, 0.56 |
| A limit of 90 s | 17 | 0.72 | 10, 0.48 |
| **Both** | 10 | 0.66 | 9, 0.48 |
| Both, and growth by four in place of three | 10 | 0.68 | 9, 0.50 |

The first change assumes no speed. Vans that have not reached a step after a second cannot be quicker than that step's bytes in a second. The night's length was the same in every row.
Doubling the steps of a depot that is not ahead was tried too, and left quick links dry for half as long again.

**A wrong guess:** we blamed the vans' extra processor time on the number of steps. Small steps cost little, and a profile put most of it on the decoder, which was learning from random values.

Commits that come late, while the vans have plenty, now wait up to four seconds for each other. That can put off the last edit's arrival in mainline by as long, and the median van's night not at all.

## At real size

[Streams](streaming-a-step.md) changed the rule for a depot whose cores are full, and for the largest steps.

## A full inbox

Five vans brought a depot 320,000 commits of three edits each. With about 150,000 in its inbox, it merged exactly 1,000 at a time, also after a restart.
Each step reads the whole inbox. On busy cores that took over ten seconds, so the pacing took every step for the start of a night, and gave it the smallest size.
A step now has at least as many edits as the inbox has commits.

Each build served one copy of that depot's disk for 150 s, with no links, on 32 cores under a load of 120 to 150.

| Build | Commits merged | Processor time | Peak memory |
|---|--:|--:|--:|
| `50f324b1` | 6,000 | 217 s | 1.5 GiB |
| With the rule | 106,406 | 210 s | 5.6 GiB |

The larger steps cost memory, and a step still reads the whole inbox.
