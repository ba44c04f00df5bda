# C222. A purge stopped at a van that had met no attachment

**Found by** a review of 0.3.0 on the real programs.

**How it showed.** Vans behind it went on reading the photo.

**Cause.** `sync` compared purges only if its own end had met an attachment.

**Fix.** It does so if either end has.

**Tests.** `a_purge_destroys_just_what_it_should.rs`.

**Cost.** One more round trip in such a sync.
