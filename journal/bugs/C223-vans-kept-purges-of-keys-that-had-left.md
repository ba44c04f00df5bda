# C223. Vans kept purges whose signers had left (also C450)

**Found by** a review of 0.3.0 on the real programs.

**How it showed.** After a depot's `rekey`, its purge stopped at the first van. After a theft, a van called a photo purged that the honest depot had.

**Cause.** A van never looked again at a purge that it knew.

**Fix.** It asks a depot about each whose signer is out. A good signature replaces the old one. If the depot keeps the file and the signer was revoked, the van forgets the purge. It asks over a link and in its bundles.

**Tests.** `a_purge_destroys_just_what_it_should.rs`.

**Cost.** None.
