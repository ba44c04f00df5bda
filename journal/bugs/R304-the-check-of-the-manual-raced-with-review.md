# R304. The check of the manual raced with review

**Found by** the `manual` scenario on a busy machine, in 9 runs of 10.

**How it showed.** A van committed 2,000 new keys, deleted them, and synced. The deletion was held, and the check had not expected that.

**Cause.** The two commits count as nothing only if they merge in one step. If the new keys merge first, the second deletes 80% of mainline, which the manual says is held. Release 0.3 also holds it if a sync comes between them. Within one sync it held none of 20 runs.

**Fix.** The case is about collection, so it raises the limit first. Its claims are the same. Larch is unchanged: whether such a deletion is held still depends on timing, and a hold loses nothing.
