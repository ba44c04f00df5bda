# C225. A restore undid a purge (also C224, C444)

**Found by** a review of 0.3.0 on the real programs.

**How it showed.** It did so after a purge on a full disk, under another name, and in the next backup.

**Cause.** A failure to write the file of purges was only logged. A copy read only the file of its own name, and a backup read none.

**Fix.** The purge fails if it is not recorded, and each later try writes all that the file lacks. A copy that is in use reads its originals' files too. A backup recalls purges first.

**Tests.** `a_purge_destroys_just_what_it_should.rs`.

**Cost.** None.
