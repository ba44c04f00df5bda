# M2122. A full folder of steps ended deltas

**Found by** an independent test.

**How it showed.** A depot kept a file for each step in one folder, and ext4 refuses names there at about 5.6 million.

**Fix.** A depot binds its old steps into volumes, so the folder no longer grows with the fleet's age.

**Test.** `crates/sync/src/tests/ageing/old_steps_are_bound.rs`.

The finder's script still fails. It fills the folder with names of its own, which stand for the old steps and which Larch cannot bind.
