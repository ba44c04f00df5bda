# X2902. `serve` deadlocked on two locks of one peer

**Found by** an independent test that kept a record under faults, and then by ten minutes of 1,650 commits a second on eight depots.

**How it showed.** A van sent and took nothing for over 200 s, while `status` said that it was linked. In the large run, two of the eight depots stopped for good, after 140 s and 350 s. No fault had been made.

**Cause.** `consign` built one tuple from a peer's `state` and its `told`, so it held the first lock while it took the second. `announce` takes them the other way round. 0.4.0 has the same line.
There both nearly always ran on the link's own task. A van's `wait`, and a depot that tells its members how busy it is, announce from another.

**Fix.** The two reads are two statements. So that no such pair comes back, the sync crate's locks are those of `tracing-mutex`. A debug build panics as soon as two locks have been taken in both orders, even if no thread waits. A release build has plain locks.

**Test.** Every test in which a run of commits crosses a link, such as `the_commits_of_many_links_share_their_writes`.
