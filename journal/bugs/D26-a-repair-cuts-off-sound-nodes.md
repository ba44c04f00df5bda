# D26. A repair during a passing read error left a sound depot unreadable

**Found by** an audit of the operator's tools. e7d3cb9 has it too.

**How it showed.** Reads of one segment failed while `verify --repair-from` ran. The peer left and the disk recovered, but `get` and `backup`
then failed on 35 nodes, though no byte had been harmed.

**Cause.** A mended parent finds its children in the footers. It took a footer that could not be read for one without them, and gave them new,
empty places. Nothing named the sound children any more.

**Fix.** The rule for a mend's own segment now covers the search too: what it could not read is kept as `unread-…`. A read of an empty place looks
in those files by fingerprint, and collection and backup copy the node from there.

**What I rejected.** Refusing to mend while a footer is unreadable would never end on a sector that stays bad. Fetching the whole subtree before
replacing the parent needs a new exchange with the peer.

**Cost.** While a segment with such places lives, no `unread-…` file is removed.

**Test.** `children_that_a_mend_could_not_look_for_come_back_with_the_disk`, in `crates/store/tests/store/damage_is_found_and_mended.rs`. It fails without the fix.
