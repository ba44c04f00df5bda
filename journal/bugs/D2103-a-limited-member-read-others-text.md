# D2103. A limited member read text about other ranges (also D2104)

**Found by** an independent test.

**How it showed.** `history --from` gave it the name of another crew's branch. And a name that was invited again with other ranges got the old key's commit messages, and the reasons for rejecting them.

**Cause.** `Screen` blanked the fields that somebody had thought of, and ledger entries and notices did not pass through it.

**Fix.** All three pass through one test of whether the commit wrote only the member's keys. If not, the summary is built from a list of fields, and the compiler makes a new field need a decision.

**Test.** `a_limited_member_reads_no_text_about_its_names_earlier_ranges` and `a_limited_member_reads_no_branch_name_of_a_commit_beyond_its_ranges`.
