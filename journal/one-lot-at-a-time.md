# One lot at a time

**The problem.** Surveyors use numbers again, and Larch 0.4 guessed from values and outlines which lot a number meant. It then wrote whatever it took to be due, so a wrong guess deleted a lot.
Random stories of crews, judged by the ground and by what the users did, ended wrong in 304 of 1,500. They are now `checks.land`.

**The rule.** A change writes the lineage of every key that it frees or fills. The last change in a lineage names one *use* of the key. Writes to different uses never combine, and a change stands or falls whole.

## Which use a value is for

An ordinary edit says nothing of lineage. These ways to learn its use were weighed, and only the last two were built.

| Option | Why |
|---|---|
| Every edit also writes the lineage | Two edits of different fields would conflict there, and each would cost a second write |
| Every edit of a lot with lineage has a mark | A key has one mark, which put-backs and guesses need. Each seal would look up a second key |
| Merging labels each side with its use | A van's preview and the conflicts of 0.4 have no labels, so values would still have to serve |
| **A depot looks up the lineage that the writer had seen** | It is exact, costs no bytes, and works for old commits. Only a resolution pays for it |
| **A van goes by the values that changes record** | It lacks other crews' commits. It refuses where those values show that it cannot tell |

A file's late edit is saved by a commit that has seen the change, so history gives the wrong use. The first try took it from the record that the row had shown.
That failed when the record had been reverted, or the key was in conflict already: 25 of 1,500 stories ended wrong, nearly all of them with files. The check-in now notes the side's use in the lineage.

## What a van is sure of

At first a van gave an unknown record to the only lot that the lineage knew, and a deletion to the change that freed the key. With vans resolving, 5 of 600 stories then lost land or a deletion.
Each guess was right for ordinary conflicts, and wrong for a lot that had been drawn, or deleted, under a number that a change also used. A van now needs one of these proofs, and otherwise refuses:

- The lineage has a note of the side's use. A late check-in writes one, and so does a ruling that leaves an absence in question.
- The van holds the commits that wrote the side, and they show a change or the record that they replaced.
- The side is a record, with a value or an outline that a change records.
- The conflict's base is such a record, and every change that ended that lot is still a side. So the other sides had seen none of them.
- An absent side has no more commits than the changes that freed the key.

The first two came later, in the place of three guesses that each lost a deletion: that an absence matches a change's by value, that an absence beside a fallen change is the ruling's own, and that a record with no outline is an edit of the lot whose key was freed.

| Other ways to end those guesses | Why not |
|---|---|
| Refuse every lot that has a lineage | Crews could no longer settle rival splits |
| Merging labels each side with its use | It changes the stored form of conflicts, and still leaves previews and old conflicts unlabelled |
| The van asks its depot | `resolve` must work with no link |
| Open the lineage whenever the van is unsure | The answer to that needs the same knowledge, so the questions never end |

The price is that a van leaves to a depot the conflicts between other crews over lots with no outline.

## Taking a change back

| Option | Why |
|---|---|
| Make the opposite change | It would hold the parent's value, so reverting an earlier sale would change nothing |
| Withdraw, and then write what is due | That was 0.4 |
| Refuse whenever a key has moved on | A replica that has not heard cannot refuse, and a rejection has no branch |
| **Only withdraw. Merging sets each write that was built on the change against what the key has without it** | Rule 18. It serves `undo`, `revert` and `reject`, whether or not they had heard |

A revert still notes the change as overruled, so that the office can choose it again for the sake of an edit. An undo leaves nothing, or it would conflict with another crew's proper split. The price is that work on an undone change cannot be kept.

## Resolving

The chosen side stands with all that it rests on. A losing change takes with it whatever used its children or its freed keys. An edit of a losing lot is never dropped, but becomes a conflict, and keeping it asks about the change again.
A later change that falls gets only a note. Making a conflict of each of its children was rejected, since a plain split of a losing piece would then need several more answers.

## Wrong guesses

- That the commits named on a side wrote it. By field they include those that gave it only fields on which all sides agree, and a revert is named on a side that it only uncovered.
- That two deletions of a key agree. One may be of a lot that had been renumbered away.
- That a reverted change can always stand again. Its pieces may carry an edit that was reverted with it, so that side is now refused.

## Cost

On a fleet that merges by field, with 2,000 small lots:

| A van syncs | 0.4.0 | Now |
|---|---|---|
| 200 sales, bytes sent | 2,000 | 2,002. Rule 18 takes the place of rule 16, and the two bytes are rule 21 |
| 200 splits in two, bytes sent | 5,038 | 5,540 |
| The keys and values after those splits | 565,617 | 606,773 |

On a depot, a resolution searches the index for the writers of each key's lineage. `verify` does so for each parent.
