# A join among many members

## The problem

With 100,000 members a join cost its depot ten times what it cost with 1,000, so enrolling a fleet took time in proportion to
the square of its size. Reading the path of one join found four passes over the whole roster:

1. The roster is shared by every link, so adding a fact copied all of its maps. That happened twice.
2. The next greeting listed and hashed every fact's id again, to compare rosters.
3. The lookup of a name read every fact.
4. The welcome searched every fact for the depots' own.

## What was done

The maps that grow with the members are persistent ones from `imbl`, so a copy shares all but one path. Names have an index, and
the welcome goes by the depots' keys.

The comparison needed a digest that one more fact can update. The sum or the exclusive-or of the ids would do that in one line.
It was not built: a member who can sign many facts could solve for a set that cancels a revocation, and two rosters would then
look equal. So the ids are in a trie with 16 branches, and a node's digest covers its children's. The shape depends only on the
set. The comparison already split its ranges 16 ways, so it now walks that trie, and lost its own arithmetic on ranges.

## Figures

Processor time in ms, on a busy machine, with one run of each. A join is the depot's share of 20 clones of an empty range. The
command `invite` is the median of 21. The other members were admitted directly, and have no replicas or invitations.

| Members | Join, before | After | `invite`, before | After |
|--:|--:|--:|--:|--:|
| 1,000 | 8.0 | 9.0 | 32 | 34 |
| 100,000 | 76.5 | 8.0 | 922 | 912 |

The four changes were measured only together.

## The miss

`invite` was meant to become flat too. It lost its two sorted listings of all members, but a new process still loads every
fact before it can judge any, and persistent maps are slower to fill: `status` went from about 640 ms to 860. A fifth of that was
comparing keys, so two of the maps became hash maps, and the facts are now read in one scan.

To make a command flat, the roster's indexes would have to be stored, and read only as needed. That is a new stored format for
code that decides who is let in. At the 20,800 members that Larch is designed for, that projects to under 0.2 s, so it was left.
An invitation also reads all the earlier invitations of its depot, which this benchmark does not show.
