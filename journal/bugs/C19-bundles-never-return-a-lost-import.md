# C19. Bundles never brought back a lost bulk import once the restored depot had gone on

**Found by** an audit.

**How it showed.** A lone depot was restored from before an import, and then merged three small commits. Every round with the van that held the import exited
with 11 and advised another. One `sync` mended it.

**Cause.** `for_anyone` chose the base of bulk commits by the shorter ledger: the mainline in common with the depot, or the van's own. Once the depot
had more commits, that was the van's own, which the depot never had.

**Fix.** The maker's own mainline is the base only when it knows of none in common. A depot's own word counts before word that vans passed on.

**Test.** `a_bulk_import_comes_back_to_a_depot_that_has_gone_on`, in `crates/larchdb/tests/bundles/bundles_do_all_that_a_sync_does.rs`. No test covers the choice between a depot's word and a van's.

**Cost.** A bundle has one base. While a van believes that one depot seeks a bulk commit, another recipient that lacks that depot's mainline
leaves the van's bulk commits out, and exits with 11. That was already so when the mainline in common was the shorter.
