# R629. Rejecting a renumbering lost records that the office had tidied

**Found by** the review of the core, with a script on real processes. No release has this bug.

**How it showed.** The office deleted some old keys as duplicates. `reject` then took their copies too.

**Cause.** It reverted merged copies by a guess.

**Fix.** It only names them.

**Test.** `a_renumbering_in_several_commits_has_its_copies_named`.
