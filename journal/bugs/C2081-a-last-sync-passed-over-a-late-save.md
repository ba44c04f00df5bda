# C2081. A retiring depot's last sync passed over a late save

**Found by** an independent test.

**How it showed.** A save that was confirmed while attachments were being handed over went with the disk, after exit code 0.

**Cause.** The sync sealed once, at its start, and never looked at the disk again.

**Fix.** It ends by taking the inventory again. A new save, commit, file or decision starts another pass, and after three passes the sync exits with 11.

**Test.** `a_last_sync_hands_over_what_was_done_while_it_ran`.
