# R630. After a rejection, a pick of later work did nothing

**Found by** the review of the core, with a script on real processes. No release has this bug.

**How it showed.** A device reverted a good commit and picked it. The pick succeeded, and saved nothing.

**Cause.** A rejection that it could not read might have named the commit. It repeated what mainline lacked, which was nothing.

**Fix.** A commit all of whose writes show in mainline was not rejected, and is repeated whole.

**Test.** `a_pick_repeats_what_was_reverted_beside_a_rejection`.
