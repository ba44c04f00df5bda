# Vans copy every depot's commits

**The problem.** A van's commit stays on that van, so it outlives every depot. A commit that is made on a depot has no such home, so vans took a copy, but only while no second depot had it.
Depots are linked all day and vans call at night, so in a fleet of several depots an office save was usually on no van. Restoring every depot [lost it](bugs/C38-every-depot-restored-loses-a-save.md).
Vans still showed the value, but could not give back a commit that they did not hold.

**The rule.** A van copies every commit of its mainline that was made on any depot, from whichever depot it meets, within its [quota](../docs/design/room.md#the-quota-for-copies). Word that two depots have a commit decides only which copies give way first.

| Option | Verdict |
|---|---|
| Skip what two depots have | It was the bug. "Two depots have it" is true of one moment |
| Copy only what is newer than the last backup | Not built. The backup that is restored need not be the last one |
| Ask only the depot that made the commit | A van may never meet that depot |
| Copy all, from any depot | Chosen. It deletes the choice of whom to ask, and the test of other depots' mainlines |

Three things had relied on a second depot to end a van's wait:

- A depot that declined a request was taken to mean that another had the commit. Now the commit stays awaited, and is asked for again.
- Copies would fill the quota for good, and keep out a new commit that only one depot has. So while copies wait, the oldest that two depots have make way.
- A van that is short of room, or keeps no changes, would wait for ever. It stops waiting for those that two depots have, and `status` counts them.

**What it costs a van.** The values have come with mainline, so a copy travels as references. `benches/scripts/copies_of_office_work.sh KEYS` does each job on one depot, lets it reach a second, and then syncs a van that keeps no old versions.
Values are 100 hexadecimal digits. Each figure is from one run. "Before" is 194cf7ac. Disk is the van's segments after a collection, and the three jobs on 100,000 keys follow one another.

| Job | Received before | Now | Disk before | Now |
|---|---|---|---|---|
| Load 1,000,000 new keys | 51.45 MB | 52.35 MB | 55,416 KiB | 55,436 KiB |
| Load 100,000 new keys | 5.20 MB | 5.08 MB | 5,876 KiB | 11,704 KiB |
| Then replace every value | 5.03 MB | 5.03 MB | 11,404 KiB | 28,068 KiB |
| Then 200 commits of 8 edits | 94 kB | 184 kB | 11,576 KiB | 28,712 KiB |

So a load costs almost nothing on the link. On the disk, the million keys were a bulk commit, which shares mainline's tree, so they cost nothing while mainline has them. A commit of up to 100,000 edits keeps its own values, old and new.
A small commit costs about 450 bytes on the link, which doubles what it cost a van before. An office that makes 10,000 of them a day would add 4.5 MB to each van's night.

**Not measured.** Times, since the machine was overloaded and the two builds had different profiles. The replacement of a million values: on that machine the second depot's sync did not end in time, with either build.
A night of many vans that all ask for copies at once.
