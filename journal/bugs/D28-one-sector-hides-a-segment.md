# D28. One bad sector hid a whole segment

**Found by** an earlier review, by reading, as a suspicion.

**How it showed.** Both trailers lie in a segment's last 32 bytes. With those gone, none of its nodes could be read: up to 16 MiB of sound, unsent
edits were given up, or both copies of the catalog, and with them the replica.

**Cause.** Only the footer said where entries lie.

**Fix.** An entry can be unpacked and hashed with no footer, and its checksum then gives its place. `repair/rewriting.rs` finds entries that way,
trying each byte in turn across gaps, and writes the footer again. Every mend does so first, and it needs no peer. The format is unchanged.

**Cost.** A mend unpacks and hashes each damaged segment, and holds it in memory.

**Tests.** `a_lost_footer_costs_no_node_and_needs_no_peer` and `a_footer_that_hides_both_copies_is_made_again`, in `crates/store/tests/store/`. They fail without the fix.
