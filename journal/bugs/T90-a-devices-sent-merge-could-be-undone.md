# T90. A device could undo a merge that it had sent

**How it showed.** A device merged a local branch and gave it to a van. `undo` succeeded, and the value still reached mainline.

**Cause.** A device's link has its own way to send commits, and it did not make their merges final as a van's link and a bundle do.

**Fix.** It takes the same step before it packs them, and leaves out any commit that was undone since the round began.
