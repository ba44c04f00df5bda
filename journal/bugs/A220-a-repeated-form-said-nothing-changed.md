# A220. A repeated form said that nothing was changed

**Found by** the review of the status page.

**Cause.** The browser shows the answer to the second post, which found the work done.

**Fix.** Forms are decided one at a time, and one that comes again gets its first answer.

**Test.** `a_side_is_kept_only_from_this_page_with_the_full_token_and_as_it_was_shown`
