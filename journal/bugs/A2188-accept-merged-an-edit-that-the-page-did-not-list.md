# A2188. Accept merged an edit that the page did not list

**Found by** an independent test of the page, in Chromium.

**How it showed.** A crew had edited a key and then wiped it. Once the wipe was rejected, the page neither counted nor listed that edit, and Accept merged it.

**Cause.** The page took the rejected edits away from the commit's net change, in which the spared edit never was.

**Fix.** The page counts and lists what the commit's saves leave, once those that are rejected are taken out.

**Test.** `what_a_rejection_has_spared_is_shown_before_it_is_accepted`.
