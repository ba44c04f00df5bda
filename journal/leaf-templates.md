# A leaf as a template and its gaps

**Problem.** With a cache a quarter the size of the data, Larch made 89,000 point reads a second and redb 253,000.
Unpacking a leaf took 7 µs of each miss, much of it building zstd's code tables for 4 KiB of input, and the same cost
sat under every diff, merge and scattered save. [Compressing a leaf](leaf-compression.md) had shown that LZ4 is quick
but nearly doubles the disk, and the disk had little room: half of prolly-map's 837 MB is 418, and Larch was at 383.

**Options.** Only the last was built. The other sizes are counts on paper, for a reference record that took 77 bytes.

| Design with no entropy stage | Bytes a record | Why not |
|---|---|---|
| Numbers taken out, and LZ4 on the rest | about 88 | Putting numbers back is a branch on every byte |
| LZ77 with literals in nibbles | about 90 | Every record pays again for six matches that are the same in all |
| A 16-bit code for a separator and four digits | about 86 | A 512 KB table, and fitted to one workload |
| **One template for the leaf, and each record's gaps** | 82, measured | |

The template is the texts that all of a leaf's values hold in the same order, found greedily from three-byte seeds.
Keys get their own. A gap that holds only `,-./0123456789:;` in every record takes a nibble a character. Nothing in
it knows JSON.

**Result.** 5 million keys, three alternating runs on an idle 32-core AMD EPYC. Both columns are commit 088400c, the
first with templates switched off.

| | zstd, numbers taken out | Template |
|---|---|---|
| On disk, MB | 383 | 409 |
| Point reads a second, uniform | 87,000 to 93,000 | 138,000 to 172,000 |
| Point reads a second, skewed | 166,000 to 199,000 | 290,000 to 328,000 |
| Diff a scattered day, ms | 54 to 57 | 32 to 36 |
| Save and commit a scattered day, ms | 198 to 215 | 149 to 163 |
| Save and commit a clustered day, ms | 80 to 97 | 53 to 56 |
| Import, million keys a second | 2.7 to 2.8 | 2.9 to 3.2 |

Alone, a leaf packs in 6.5 to 9 µs and unpacks in 1.3 to 1.8, against 17 and 7.1 (on a shared machine). Packing has
[since fallen to 2.3](cost-of-an-edit.md).

**What went wrong first.** An owner called "Furvel" holds `urve`, and so does `surveyed` in every other record, so the
greedy search took it and lost three fields of the template. A seed is now passed over when it comes again in the first
record much nearer to where the others have it. The first numeric alphabet had a space in it and needed a table each
way. Sixteen neighbouring characters need only a subtraction, which the compiler vectorises. The two changes took the size
from 0.392 of the leaf to 0.382, and unpacking from 2.2 µs to 1.4.

**Wrong guess.** I expected a miss to fall to 3 µs, level with redb. It is about 7. Unpacking is now a tenth of a read's
time. The rest is waiting for memory: the cache's table, the parent, the segment's row, the kernel's page tree, and the
leaf that is evicted. [Point reads](point-reads.md) went on from there.

**Limits.** One odd record empties its leaf's template, and repeats inside a value are never found. The first leaf of
every 64 is therefore packed with zstd too, and the template is used only while it is at most an eighth larger. Other
data keeps the old costs.
