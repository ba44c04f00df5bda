# H3322. A write-off freed no later edit of an old record

**Found by** an independent test of [H2156's fix](H2156-work-waited-for-ever-for-lost-history.md), whose own test saved only new keys after the write-off.

**How it showed.** The only older depot was lost just after a clone. A van's commit needed lost history, and the office wrote it off. Every later edit of an old record on that van then waited for history too, and the crew's branch never took another mainline.

**Cause.** A van does not follow a mainline that has written off a commit which it still holds, since a depot normally merges that commit as soon as it arrives. So the commit stayed an ancestor of all the van's later work. A depot does not take the old values of such work at their word, and reads each key's earlier writers, which were lost.

**Options.**

| Option | Result |
|---|---|
| The depot trusts the old value of a key that the written-off commit did not write | The result would depend on which commits a depot holds, so depots could disagree about a commit that lies. The van would still never follow mainline. Not built |
| The van leaves any written-off commit that a depot has taken | After an ordinary restore, the crew's own saves would vanish for the moment before they merge. Not built |
| The depot names the commits that wait for history and are written off | Chosen. It changes no merge |

**Fix.** The depot's news to a van lists those commits. The van's branch follows mainline without them, and keeps the version before under a `before-write-off-…` tag. The commit is still offered, and merges if the history comes.

**Still open.** Only a link to that depot carries the list, and only to a van. A commit that was made before the van heard must be written off too, if it edits an old record.

**Test.** `a_van_goes_on_without_its_commit_that_is_written_off_for_want_of_history`. It failed before the fix.
