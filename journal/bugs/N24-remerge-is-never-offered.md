# N24: a merge that was undone and made again never left a served van

**Found by** a model that tested a build before 0.3.0 as a user.

**How it showed.** A crew merged a local branch, undid that before the depot's request arrived, and later merged it again. The depot never got the work while that link lasted.

**Cause.** A commit is offered once on each link. The van had answered that it no longer had the commit to give, but still counted it as offered.

**Fix.** That answer withdraws the offer, so the commit is offered afresh. A new offer can overtake the answer, so the receiver keeps it until the earlier request has ended.

**Test.** `a_merge_that_is_undone_and_made_again_is_offered_again` in `src/tests/a_sync_ends_whatever_else_goes_on.rs`.

**Cost.** None.
