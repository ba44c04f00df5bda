# R754. A rejected renumbering doubles an edited record

**Found by** the review of R201's third fix, with a script on real processes.

**How it showed.** A crew edits one record and then moves all, with no commit between. After `reject`, that one is under both keys. The unreleased fix that made two commits did not have this.

**Cause.** To the depot its copy is a new record.

**Fix.** The [proposed span](../rejecting-a-span-of-saves.md) covers the saves that made the copies, and the edit before it stays. Copies that the span cannot cover have their commits named.

**Test.** `a_renumbering_of_an_edited_record`, `a_renumbering_in_several_commits_has_its_copies_named`.
