# N6: a cut upload started from nothing each time that mainline moved

**Found by** an earlier review.

**How it showed.** A 4 MB commit, on a link that was cut every 1.5 MB, had not reached a new depot after 12 tries. Each try left another partial copy there.

**Cause.** The depot lacked the mainline that the commit was made on, so the van patched it against the newest that they shared. That changed between
tries, and a new base makes a new parcel.

**Fix.** The sender records the base that it gave each peer for a commit, and keeps to it. If either end has dropped that mainline, it moves to the values that the
commit replaced, which do not depend on any mainline. So an upload starts at most three times.

**Test.** `a_cut_upload_resumes_while_mainline_moves` in `tests/every_night_ends.rs`, also with a depot that keeps no old versions.

**Cost.** One small write on the sender for such an upload.

**Not chosen.** The depot could pin the base. That would cost it a write for every large upload, and an old version for each van that drives off.
