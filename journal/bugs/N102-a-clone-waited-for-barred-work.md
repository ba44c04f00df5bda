# N102. A clone from a following depot never ended

**Found by** `python -m checks fleet --seed 501`, twice. A van was revoked and cloned again while one depot was cut off from the leader. The clone followed mainline for 180 s, and did not return.

**Cause.** A depot ends a `sync` or a clone once all commits that were ready at its start have merged. The cut-off depot had merged 17 commits of the revoked key, and a one-off `sync` told the follower so.
They were thus ready there. The leader had not heard, and barred them. A follower never merges while its leader keeps stepping, so every sync with it waited for as long as the fleet was busy.

**A wrong guess.** The first fix took them to have been barred at the follower too, and stopped waiting for commits that are no longer ready. That can happen, so it stays.

**Fix.** After 20 s of such a wait, a follower takes a step itself if a commit is ready on the word of a depot that it has no link to. The leader then learns from its mainline.

**Test.** `links`: barring leader. Before the fix, its sync had not ended after a minute.
