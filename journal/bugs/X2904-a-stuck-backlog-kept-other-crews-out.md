# X2904. A backlog that could not merge kept other crews out

**Found by** an independent test, in which a van with 6,000 small commits turned to another depot.

**How it showed.** An idle depot took no other member's commits for 8 to 20 s at a time. Under 0.4.0 they waited a second.

**Cause.** The limit on the inbox counted every commit for ten seconds, whether or not it could merge.

**Fix.** The same as that of [X2960](X2960-followers-inboxes-grew-until-their-memory-ran-out.md): a full inbox is counted again without the commits that cannot merge. An idle depot does that twice a second.

**Test.** `commits_that_wait_for_a_missing_one_keep_no_other_crew_out`.
