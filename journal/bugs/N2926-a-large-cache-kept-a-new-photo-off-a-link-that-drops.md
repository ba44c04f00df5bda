# N2926. A large cache kept a new photo off a link that drops

**Found by** an independent test of links that drop.

**How it showed.** A van had delivered 5,000 photos. Over a link that was cut every 200 KB, one more was never sent, and `wait --delivered` never ended.

**Cause.** Each link began by asking about every cached file, from the first, and sent what was owed only after that.

**Fix.** With a large cache, new files go first. A server resumes the check on its next link, as long as no new wait has begun.

**What remains.** The check still takes bytes for each cached file, and a one-off `sync` begins it afresh. A digest would need the depot to know which files each van keeps.

**Test.** `a_cache_whose_ids_outlast_a_link_holds_up_neither_a_new_photo_nor_a_wait`.
