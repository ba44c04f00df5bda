# T8: facts about members outgrew a message

Found by an earlier review.

**How it showed.** After 132 changes of key by vans with long histories, joining, bundles and absent vans failed for good. One rogue van could do it with two facts.

**Cause.** A new key lists its van's commits, and all facts went in one message or one item of a bundle.

**Fix.** A list is signed in parts of 4,096 commits, and one of over 131,072 is neither taken nor passed on. Facts cross a link in pages, one each way in turn.
A joiner is first told only of the depots. A bundle carries the lists of its own commits and the newest 256 KiB of the rest.

**A wrong guess.** Sending the pages as plain notices: a link closes at 160 MiB queued, which is only a further cliff. Sending them as news: a peer takes the first news to be all.

**Cost.** Half a round trip more when two rosters differ. Every replica still keeps every list, at 32 bytes a commit, and holds them in memory.

**Test.** `crates/larchdb/src/tests/any_number_of_facts_travel.rs`.
