# A2504. Readers on the command line still evicted each other's attachments

**Found by** an independent test of the fix of [A2193](A2193-readers-evicted-each-others-attachments.md).

**How it showed.** With eight `larch attachment` commands at once and a small cache, 31 of 48 reads failed.

**Cause.** The command fetched the file for its progress bar before it opened it, and so without the reader's lock.

**Fix.** It only opens the file, and the opening reports its progress.

**Test.** `so_do_readers_on_the_command_line`.
