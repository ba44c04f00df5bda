# D80. A damaged ledger of packed commits stops collection and backups

**Fixed.** The tests are in `ageing/old_commits_are_packed.rs`.

Each step leaves a ledger with a few nodes of its own. The table of those that packed commits name could only wait for a peer, and a collection or a backup ends at a damaged node in use.

A depot now makes such a ledger again, from an earlier one and the commits that it took since, and mends the node whose hash matches. A clone does not know the steps before its time.
There the ledger is set aside, the commits that name it read as not here, and every peer is asked for the tree. `backup --update` refuses to replace a backup that still has it.

The same fix closes a second hole. The only note of what a damaged pack had lost was in the record that is set aside, and a backup leaves those out. So a depot that was restored from it
never asked for the commits. The note is now a record of its own.
