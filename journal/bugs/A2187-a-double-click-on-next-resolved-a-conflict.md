# A2187. A double click on Next resolved a conflict

**Found by** an independent test of the page, in Chromium.

**How it showed.** The second click landed on a button of the next page. Also, a refused Reject came back with an empty form, so the next press rejected more.

**Cause.** Only a page that followed a decision ignored clicks at first. Only a preview sent back what was typed.

**Fix.** Every form that decides ignores clicks for its first second. Links still work at once. Every answer that leads back to a form fills it in again.

**Test.** `test_a_double_click_decides_one_thing.py` and `a_refused_rejection_keeps_what_was_typed`.
