# D7. One bit in a tree that only this replica has stopped it for good

**Found by** an earlier review.

**How it showed.** Damage to a commit's marks stopped all sending, to the order of commits all merging, and to a remembered export
all collection.

**Cause.** Damage was handled table by table, by hand, so each new tree was a new dead end.

**Fix.** The schema gives each table that holds trees a policy: fetch, rescue or drop. Once no peer has mended a node, every
droppable record that reaches it goes, unless a record that must stay needs the node too. Marks count as part of a commit.

**Tests.** The sweeps of a van and of a depot in `crates/larchdb/tests/damage/no_damage_destroys_sound_work.rs`.

**Cost.** After a repair that leaves damage, one more walk of the inner nodes.

**What failed.** `verify` names only the first record that reaches a node, so dropping by its list would take a whole pass for
each old mainline.

**Why one of the first scripts still fails.** It expects the damaged edit to be given up, and then imports the table that the fleet was
founded with. The edit is now recovered, so that table, which has no stamps, would undo it. The import is refused with the key, also when the script
makes no export. Its `gc`, `backup`, repair and `import --overwrite` all succeed.
The script is wrong: with its damage taken out, it fails on that same import, also on e7d3cb9. With 16 bytes ruined and no undo log, so that the edit is given up as it expects, it passes.
