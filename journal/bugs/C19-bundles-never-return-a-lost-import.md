# C19. Bundles never brought back a lost bulk import once the restored depot had gone on

**Found by** a tester.

**How it showed.** A lone depot was restored from before an import, and then merged three small commits. Every round with the van that held the import exited
with 11 and advised another. One `sync` mended it.

**Cause.** `for_anyone` chose the base of bulk commits by the shorter ledger: the mainline in common with the depot, or the van's own. Once the depot
had more commits, that was the van's own, which the depot never had.

**Open.** `checks/open_bugs/bundles-never-return-a-lost-import.sh` shows it.
