# C666. A purge by key overlooked unmerged work

**Found by** a review of the operator's tools on the real programs. It destroyed the good photo, and the bad one could not be named.

**Cause.** The list of a key's attachments had only merged commits and files that were here.

**Fix.** It also has those that held, waiting and barred commits give the key.

**Test.** `a_held_commits_file_is_among_its_keys_attachments_without_its_bytes`
