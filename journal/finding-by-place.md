# Finding records by place and field

**The problem.** The parcel at a point took a scan: hours at two billion keys. An index must give a scan's answer on any version, take about a byte a key, and add little to the night.

## What an entry names

These counts of leaves read for a point come from a prototype, on 13,077 real parcels.

| Option | Result |
|---|---|
| A box for each record | 1.5 leaves, and 21 bytes a key |
| A box for each leaf, under the leaf's hash | 17 leaves. A night replaces millions of those rows at random |
| A box for each parent node | 690 leaves |
| **A box for each span of neighbouring keys** | Chosen. 8.5 leaves with 16 keys a span, and no edit invalidates an entry |

Random keys seemed to need a second design, and fields a third. They did not. A span has 24 keys and as many boxes as it needs: it is cut where that saves the most area, until no box is wider
than about 96 records' land. Streets then take 0.55 bytes a key, and random keys 6.5, with no switch. A field's hash is a point on one axis of the same R-tree.
Its pages pack each column in the bits that it needs, so the second axis costs nothing. The sizes 24 and 96 were first guesses, and met the aims, so no others were timed.

The usual distance between records comes from a sample of 1,024. Steps between neighbouring keys cannot give it, since under random keys those span the whole map.

Pages are values in an ordinary tree, so the store checksums, collects and backs them up. A library's R-tree would have been one buffer, with 16 or more bytes an entry. `geo` still makes every exact test.

Coordinates become fixed-point numbers. The bits of a double would need no scale, but they stretch one axis hundreds of times near Greenwich.

## Versions

Entries only accumulate, so a version that was covered stays covered. Any other is searched by its diff from a covered one.

| Option | Result |
|---|---|
| Keep only hashes, and diff from whatever version is retained | A van drops old mainlines at its first collection. Losing that race would mean a scan |
| Cover mainline alone | Each search would diff the crew's unmerged day |
| **Keep the newest mainline and default branch that it covers** | Chosen. A collection moves them on first |

## The night

A diff after the night would read two leaves for each edit, which is more than applying it reads. So a van takes old and new values from the step's decoder. A depot still diffs, once its vans are served.

| Change | Added to a van's processor time |
|---|---|
| Parse both values, and both geometries if their text differs | 10%, 9% and 19% |
| Find the coordinates of a feature by its first bytes, and scan them for numbers | 9%, 4% and -4% |

Those are three nights each, of 100,000 edits to 5 million keys, on a heavily loaded machine. The second change also took building from 9.1 s to 5.1 s. It is sound because an index needs only a box
that is wide enough: the search still parses. On an idle machine with 300 million keys, two nights added 7% and 1%. Two runs differ by more than the aim of 3%, so comparing them cannot show it. Counting samples within one run [can](figures-of-earlier-builds.md#what-they-add-to-the-night).

Boxes are widened to an eighth of their size, so that most moves of a vertex need no new entry.

## Memory for building

A build took 630 to 750 MB on 32 cores. A scan is cut into parts of 1,024 keys, and each began like a short read, so it left its first leaves and their parents in the cache.
The scan now reads the two lowest levels past the cache. These are single runs on 20 million keys, with 32 threads on four overloaded cores:

| Index | Before | After |
|---|---|---|
| Places | 435 MB, 17 processor seconds | 169 MB, 27 |
| A field | 780 MB, 52 | 453 MB, 82 |

The later build had no link-time optimisation, and the load differed, so the times do not show what the change costs. Each part does read a parent and a leaf again.
What is left for a field grows with the threads. On 4 million keys it was 168 MB with 4, and 392 with 32. Having the allocator return pages after 100 ms made that 298, and was not kept.

## What is left

- In a replica that has just been opened, about half of a search's two dozen reads are the store's footers. That is most of the gap between 1.4 and 3.7 ms. Each segment costs a read of its trailer, and then one of its rows.
- A box under random keys reads 24 records for each that it finds.
- One thread feeds the sort, which is why a field takes four times as long to index as places do.

## An export of a box

`import --replace` deletes what an export showed and its file lacks. Noting the whole range as shown would have deleted everything outside the box. So such an export notes a tree of just its records,
and its id covers the box, so that no other replica takes it for the whole range.
