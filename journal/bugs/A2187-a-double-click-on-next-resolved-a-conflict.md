# A2187. A double click on Next resolved a conflict

**Found by** an independent test of the page, in Chromium.

**How it showed.** The second click landed on a button of the next page.

**Cause.** Only a page that followed a decision ignored clicks at first.

**Fix.** Every form that decides ignores clicks for its first second. Links still work at once.

**Test.** `test_a_double_click_decides_one_thing.py`.
