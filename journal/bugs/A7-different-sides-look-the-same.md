# A7. The page showed different sides as the same

**Found by** an earlier review.

**How it showed.** Long values were cut before their difference, and so were images and the seventh changed field. Spaces, marks and
accents were invisible.

**Cause.** Each side was rendered without regard to the others.

**Fix.** All sides show the same places: the start, and each offset at which two of them part. A letter there that is not plain ASCII
is given with its code. Escapes use brackets that are themselves escaped. Fields are shown only if they tell every side from every
other.

**Tests.** `crates/larchdb/tests/http/the_page_is_green_only_when_all_is_in.rs`.

**Cost.** The sides are compared up to their first difference.
