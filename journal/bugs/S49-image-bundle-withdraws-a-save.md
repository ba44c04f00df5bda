# S49. An image's bundle removes a confirmed save

**Open.** Found by a tester of the fix of S41, in which it is a gap. e7d3cb9 has it too.

**How it shows.** A van commits `good`, puts the old value back, is imaged, undoes the put-back and syncs. The image is restored and sends a bundle. `good` is gone for good.
A revert that was merged from a local branch does the same. So does a plain save, until the next sync, if the image's clock is behind.

**Cause,** by reading. `ordinary_writes` leaves out put-backs and withdrawals, so the depot keeps no side against them. `repeats_saves` compares the two clocks.

**The fix left to try.** Let `keep_sides_against` cover marks that have targets.

**Test.** `checks/open_bugs/image-bundle-withdraws-a-save.sh` is expected to fail. It shows the first case.
