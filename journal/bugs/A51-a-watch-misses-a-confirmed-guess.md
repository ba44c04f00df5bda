# A51. A watch says nothing when a provisional key is confirmed with the same value

**Open.** Found by a tester of the clients, by reading. The script confirms it.

**How it shows.** A van reverts a merged commit, and its watch marks the key as provisional. A sync confirms that very value, and the
watch has no line for it. A program that waits for the mark to go waits for ever. No value is wrong, and a read shows the key as certain.

**Cause.** A watch reports differences of contents and conflicts. Whether a key is a guess is in neither, nor in a stamp.

**Considered, and not built, for lack of time.** A move could list the keys whose mark changed, as updates from a state to itself. A resumed
watch would need the guesses of its old version, which means rebuilding them from the cursor's commits. A bare stamp cannot give them.

**Test.** `checks/open_bugs/watch-misses-a-confirmed-guess.sh` is expected to fail.
