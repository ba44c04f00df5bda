# C229. Photos that did not fit the stick kept the edits at home

**Found by** a review of 0.3.0 on the real programs.

**How it showed.** `bundle create` failed, and nothing could leave them out.

**Cause.** A bundle always had all that were unsent.

**Fix.** `--attachments MB` bounds them, and the failure names that option.

**Tests.** `nothing_on_one_disk_is_called_safe.rs`.

**Cost.** None.
