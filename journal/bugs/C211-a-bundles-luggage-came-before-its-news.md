# C211. A bundle's word on attachments was acted on before its news of members (also C220)

**Found by** a review of 0.3.0 on the real programs.

**How it showed.** A reply that told a van of a second depot made it drop photos that only the first had. A depot obeyed the purge of a depot that the same bundle revoked.

**Cause.** The luggage was unpacked whole while the file was read, and the facts were learnt afterwards.

**Fix.** Only the files are taken while reading. `take_word` heeds the rest after the facts. The cache also judges each record again by the present depots just before it drops it.

**Tests.** `nothing_on_one_disk_is_called_safe.rs` and `a_purge_destroys_just_what_it_should.rs`.

**Cost.** None.
