# N37. A download that did not fit sometimes kept the disk full

**Found by** CI, in which `an_edition_that_fits_in_no_form_is_tried_once_and_comes_when_there_is_room` failed once. It did so in 1 of 48 runs on a loaded machine.

**How it showed.** A van with 20 MiB free compared trees until its disk was full, and gave the try up. It was left with 1 MiB free until its next collection,
and asked for 73 MiB where it otherwise asks for 58.

**Cause.** A fetch of trees keeps several jobs running on threads, each with the fetch's session. When a write fails, the fetch ends and those jobs run on.
The collection came at once, and could free nothing that their session had seen or written. The segments left in the failed run fit that, and a snapshot that is held on purpose has the same effect.

**Fix.** The van still collects at once. If any process had a session open then, it waits for those to end, for at most ten seconds, and collects again.

**Why not wait for the fetch's own jobs.** Any reader that began before the try was given up has the same effect, such as the node's own look at the replica.
The first fix waited only for its own process, and an audit showed that an idle `larch watch` then kept the room. The test's reader is now another process.

**Test.** `its_room_comes_back_although_a_reader_outlives_the_try`, in `crates/larchdb/tests/room/transfers_fit_the_disk.rs`. It fails without the fix. The first test and its bound are unchanged.

**Cost.** A second collection after some failed downloads. A program that holds a snapshot gets the error ten seconds later, and the room at the first collection after it lets go.

**A wrong guess.** Every passing run keeps up to 3.6 of the 4 MiB that the test allows, so the bound looked merely tight. That is the store's reserve, which grows to 12.5 MiB and no further.
