# Keeping the last copy

**The problem.** Retention decided by counts: the newest 1,024 commits, one edit for 64 keys, a mark that only moved forward. Each was
reasonable, and each dropped a day's last copy on a disk that was nearly empty. A lone depot counted as two, and a barred commit as garbage.

**The rule.** A commit goes only when an operator says so, or when the disk needs the room. At first it also went when two depots had it, which [lost saves](bugs/C38-every-depot-restored-loses-a-save.md).

| Question | Choice | Why not the other |
|---|---|---|
| When does the disk need the room? | When collections have left less free than a quarter of the store for an hour. [One budget](one-budget-for-room.md) has since replaced this | Before a collection, a night's garbage looks the same as a full disk. At one look, so does another program's passing file |
| How much goes? | What makes up the shortfall, but never the last 4 MiB or sixty-fourth of the store | A disk that another program filled for a minute would lose every copy and gain nothing |
| What goes first? | Third copies, then large commits, then the oldest | Oldest first would give up years of days to keep one import |
| Does a depot store a barred commit? | Yes, once, if it has room | With only its id, the operator cannot look at it, and it dies with its carrier |
| Should vans keep only what is newer than the depot's last backup? | No | The backup that is restored need not be the last one |

A commit's size is estimated from 16 entries of each of its trees, before compression. An estimate that is too high frees too little, and the next
collection goes on.

**What it costs a van.** With one depot, a van that made ten days of 2,000 edits to 100,000 values of 200 hexadecimal
digits had 29.8 MB of segments after a collection, and 24.0 MB with `--change-days 0`. That is 290 bytes an edit, in one run. The old budget
stopped at a thirtieth of the data; now only the disk does.
