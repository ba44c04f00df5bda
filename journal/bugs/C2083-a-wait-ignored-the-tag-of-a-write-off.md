# C2083. A wait ignored the tag of a write-off

**Found by** an independent test.

**How it showed.** The van that kept the written-off values under a tag was told that it could be wiped.

**Cause.** Local work counted only a tag's saves and pending commits, and that tag has neither.

**Fix.** Every tag that Larch makes to keep a last copy counts as local work until it is deleted.

**Test.** `a_wait_names_the_tag_of_a_write_off`.
