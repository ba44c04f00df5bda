# Land that moves

This is the design of Larch 0.4. [One lot at a time](one-lot-at-a-time.md) has replaced its guesses from values.

**The problem.** A key can come to stand for other land, and three ways of that made no conflict. A renumbering agreed with a rival split ([F592](bugs/F592-renumbering-a-kept-row-doubles-land.md)).
A revert conflicted with nothing (F560). By field, a sale merged into the lot that had taken its key (F643).

| Option | Result |
|---|---|
| Take a reverted split's pieces back with ordinary writes | Tried earlier. Such a write holds the parent's value, so reverting an earlier edit changed nothing |
| Count a new outline as a write of the whole record | Not built. It would hold the other fields in the same way |
| Refuse a check-in that gives one feature another's key | Replaced. It missed `put`, and two check-ins |
| **A move disputes the fields of concurrent edits, and writes none of them** | Chosen, as rule 16. It covers writes, reverts and put-backs |

By field, both sides have the new outline, so either choice keeps the land. A check-in records each renumbering as lineage.
A chain of over eight is recorded link by link, since each parent's lineage holds the whole change.

**Cost.** Renumbering 2,000 lots of 444 bytes sent 22,799 bytes, against 2,343 before. A scan of them grew from 888 KB to 2,928 KB.

**Search.** The rule was tested after it was built, by `no_sale_passes_to_other_land_without_a_conflict`. One branch splits, joins, renumbers and reverts while another sells lots, and conflicts are settled blindly.
A first search found four histories that lost land, each by keeping a spared child over the land that was due. Offering the fallen change again mended three.
In the fourth, seed 2051, that change was made again without the two fallen ones that had made its parent. So the whole chain is now offered, and 7,000 fresh histories ended right.
That search has no deletions, and only one branch moves land.

## Deletions

A deletion and a renumbering both remove the old key, so they agreed, and the deleted lot lived on under its new key.

| Option | Result |
|---|---|
| Every deletion writes a lineage | Not built. Each deleted key would leave a record for good |
| Merging puts the lineage in conflict | Not built. A step would change a key that none of its commits wrote |
| **Merging sets the old record against the deletion** | Chosen. Either choice then puts the lineage in question, as keeping an edit does |

Resolving must tell this conflict from an edit against a split. Comparing the side with the lineage's parent misses a lot that was edited in the renumbering's commit.
Comparing it with the conflict's base was tried, and asked again about an edit that a ruling had spared. So the renumbering's commit is listed on both sides, which also says what it did.
