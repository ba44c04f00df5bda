# C213. A van whose photos filled its disk never sent them with `sync`

**Found by** a review of 0.3.0 on the real programs.

**How it showed.** It said that its work was delivered.

**Cause.** The delivery that follows a failure to fetch mainline sent only commits.

**Fix.** It sends attachments too, and says if any are left. If that lets the van drop some, it tries mainline again.

**Tests.** `nothing_on_one_disk_is_called_safe.rs`.

**Cost.** None.
