# S42. A full disk image delivered its old saves as plain writes

**Found by** reading. A test confirmed it.

**How it showed.** A van's image held a save that the original went on to delete. Its disk had no room for the original's next commit. `sync` said that the work was
delivered, and mainline had the key again with no conflict.

**Cause.** The depot named that commit as proof, but only a commit that has arrived counts. The delivery from a full disk sealed whether or not it had.

**Fix.** If the proof has not come by then, the van doubts its saves and unsent merges on the peer's word, and delivers them as joins. It keeps its life, so the proof still counts later.

**Test.** `a_full_image_with_no_room_for_the_proof_delivers_joins`, in `copies_drop_nothing_on_a_guess.rs`. It fails without the fix.

**What the first fix left.** A serving image sent no saves until the proof fitted, and behind a van it sent them as plain writes once its patience had ended. The saves of local branches were never doubted.
An audit found the last two. A server now takes the peer's word as soon as some work has failed for want of room, and every branch is doubted. See `so_does_one_that_serves`.

**Cost.** A van that lies can turn a full neighbour's saves into conflicts.

**Not taken.** Waiting for the proof would keep the crew's day on a full disk.

[Rule 4](../disk-images.md) has since replaced this fix.
