# R342. A few edits merge that the review model would hold

**Found by** `larch-model --review --from 101004 --seeds 1`, and likewise 101225, 101804, 103140, 104707, 105609 and 106742, among about 7,000 from 100000. In 103692 a commit is held for no cause that the check sees.

**Open, and not traced.** It may be the check's fault. In 101225 the edit is a revert that merges along with its own target.
