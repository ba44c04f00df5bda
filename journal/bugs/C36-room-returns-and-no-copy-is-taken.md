# C36. Room returned, and the van took no second copy

**Found by** the simulator, once `Converges` asked for second copies.

**How it showed.** A serving van passed over a lone depot's commits while its disk was short of room. The room came back, and the van did not ask for them until mainline next moved.
The depot's disk was their only copy meanwhile.

**Cause.** The van asked only when its mainline or its depots changed.

**Fix.** While any copy is awaited, it also looks every 30 seconds. That costs a read of its list, and no bytes on the link.

**Test.** `a_van_with_little_room_collects_between_steps`, in `testing/simulator/src/lessons.rs`, fails without the fix.

**A wrong guess.** The check was first taken to be wrong, for asking copies of a van with no room, and was narrowed. The test still failed, since the simulator gives the room
back when its faults end. The check is as it was.
