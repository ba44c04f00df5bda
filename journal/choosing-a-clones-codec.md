# Choosing a clone's codec

**Problem.** At 50 Mbit/s a clone of parcels sent 67 bytes a record, where SQLite under `zstd -19` takes 61. The strong codec takes 38, but was used only below 1 MiB/s on a distant link.
It costs about 29 µs a parcel to encode and 17 to decode, and 226 to encode a record of prose. So the speed up to which it saves time depends on the data and on both machines.

## Options

Only the last was built. The others fail on paper, with those costs and eight cores.

| Rule | Why not |
|---|---|
| A higher threshold of speed | Right for parcels, it would make prose twice as slow. A busy LAN also looks slow once the codec is its limit |
| Try each codec, and keep the quicker | A trial must outlast 48 MiB of requests in flight. And prose is quickest with a mix, which neither trial shows |
| The server uses idle cores while its link is behind | A slow receiver fills its window with replies that it cannot decode in time, and the link then idles for seconds |
| **That, and the receiver rations strong replies by what they have cost it** | Kept |

The server needs no model of costs. It sees how long a finished reply waits for the link, and whether one of three quarters of its cores is free. The receiver does need one, since its wish takes effect a whole window later.

The server used to wait for room on the link *before* encoding. All 16 of a link's requests then began at once, when the queue was nearly empty, and the link would idle for as long as a strong reply takes.
Finished replies now wait instead, and each that leaves starts one more. The bound on memory is the same.

## Result

With time paused, so that the codecs cost nothing, a test clones 300,000 parcels in under 46 bytes each at 50 Mbit/s, and in over 54 at 2 Gbit/s.

These are three runs each of `clone_speed KEYS KIND 50`, with both ends on the same eight cores of a machine whose load was 30 to 80. The link was full throughout, so time follows the bytes.
The last three columns were measured earlier, on large blocks.

| Bytes a record | Keys | Now | `Fast` | `Strong` | SQLite with `zstd -19` |
|---|--:|---|--:|--:|--:|
| Parcels | 2 million | 47, 47, 54 | 67 | 38 | 61 |
| WKB | 600,000 | 72, 66, 71 | 119 | 29 | 75 |
| GeoJSON features | 1 million | 78, 82, 77 | 111 | 35 | 79 |
| Text | 800,000 | 81, 80, 80 | 80 | 55 | 72 |

On twelve cores, parcels took 48, 50 and 42. So the aims are missed: 0.65 of SQLite for parcels, and under 1 for every shape.
Each end believed that it had six cores to spare, and they were the same six, so a depot and a van of their own should do better. **Text gained nothing, and we did not find out why.**
Replies of under a megabyte may be too short for the model to learn prose, or the receiver's ration may be too tight.
