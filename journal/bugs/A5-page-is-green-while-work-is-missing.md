# A5. The page was green while work was undelivered or waiting

**Found by** an earlier review.

**How it showed.** After a cut upload the depot said "Healthy", "3 of 3 vans up to date" and "None is held up". A van whose commit
waited was up to date, the alarm for it was empty, and a barred commit was called lost.

**Cause.** Offers were known only while the link was up, and a van's standing looked only at its mainline.

**Fix.** A depot stores what each member last offered, in a new table. Whatever of that has not arrived, by any way, marks the member.
So does a commit of its in the inbox. The heading is not green while any such work is known, and there is a metric for it.

**Tests.** `crates/larchdb/tests/http/the_page_is_green_only_when_all_is_in.rs`.

It was also looked at in headless Chromium, at 1,280 and 500 pixels, with a cut upload, a commit that waits for a barred one, two long
sides that differ in their last word, and a van with local work. Each was shown, and no heading was green.

**Cost.** One more small record for each member. A link that ends or offers costs a write, at most one a second. An offer that is withdrawn marks
the van until it next offers something.

**What failed.** Forgetting the offers when a new link begins was wrong: a link that only asks for a key's history offers nothing.
