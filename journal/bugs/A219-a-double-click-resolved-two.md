# A219. A double click resolved the next conflict too

**Found by** the review of the status page, in Chromium.

**Cause.** The next page loaded between the clicks, with a live button under the pointer.

**Fix.** A page that follows a decision takes no click in its first second. It needs no script.

**Test.** `test_a_double_click_decides_one_thing`
