# L3002: A van shows a reverted piece again

**Found by** random stories in which vans resolve, drawn so that all work falls on a few lots.

**How it showed.** A crew reverted its deletion of a piece, after the office had reverted that piece's change. The van showed the piece. The crew renumbered it, kept its own side of the conflict that followed, and so covered the land twice.

**Cause.** A van's preview takes the withdrawn deletion out of the conflict by value. It cannot see that the office's revert also stands behind that side. Mainline is right.

**Open.** No fix has been tried.

**Test.** [A script](../../checks/open_bugs/a-van-shows-a-reverted-piece-again.py) that is expected to fail.
