# C21. A written-off commit that its van still held never returned (open)

**Found by** `python -m checks turmoil-of-depots --seed 1 --faces cli,http` on bfb30dc, in one of two runs on a loaded machine.

**How it showed.** `nothing_is_lost` failed for two saves, by two vans. Each van saved, and then changed its key. All three depots were restored
from before that, and an operator wrote off the two commits, with hundreds of others. The depots were then restored once more. The fleet reached one
mainline without either save. Both values were in a `before-write-off` tag on every van, and each author could still read its commit's change.

**Cause.** Not traced. A written-off commit that is held should go round again. Both were signed with a replaced key, so the first suspect is
`drop_barred_write_offs`. If a write-off of a barred commit is meant to be final here, the rule is at fault instead.

**Test.** None that is expected to fail, since it has not been reduced to a script. The turmoil can meet it again.
