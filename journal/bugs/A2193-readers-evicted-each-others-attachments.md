# A2193. Readers evicted each other's attachments

**Found by** an independent test.

**How it showed.** With eight readers whose photos overfilled the cache, about a third of the reads failed, though the depot was linked.

**Cause.** Each file that arrived pushed out all but the newest, including those whose readers had yet to open them.

**Fix.** A reader holds a lock named after its file from before the fetch until the file is open, and the cache drops no file whose lock is held. Nobody waits for that lock, since its holder may be paused: a second reader of the same file goes on without it, and tries again if the file has gone.

**Test.** `readers_whose_files_overfill_the_cache_all_get_them`.
