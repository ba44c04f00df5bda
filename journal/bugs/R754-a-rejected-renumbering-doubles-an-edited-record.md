# R754. A rejected renumbering doubles an edited record (open)

**Found by** the review of R201's third fix, with a script on real processes.

**How it showed.** A crew edits one record and then moves all, with no commit between. After `reject`, that one is under both keys. The unreleased fix that made two commits did not have this.

**Cause.** To the depot its copy is a new record. `reject` names the commit.

**Fix.** None was tried. The van could delete the copy as it saves the record again, but deleting by such a guess lost records before (R620, R629).

**Test.** `checks/open_bugs/a-rejected-renumbering-doubles-an-edited-record.sh`.
