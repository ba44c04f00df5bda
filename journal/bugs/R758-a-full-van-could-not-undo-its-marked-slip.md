# R758. A full van could not undo its marked slip

**Found by** the review of R201's third fix, with a script on real processes.

**How it showed.** `held` said to have the crew undo it, but nothing was left to undo.

**Cause.** A collection on a full disk dropped the log of moves.

**Fix.** The log stays while such a commit is unmerged, and so does the room that it takes.

**Test.** `the_operator_and_the_crew_are_told_of_a_slip_that_may_hide_saves`.
