# D39. After a lost sector, `salvage` said that no save was lost, and a lone depot never synced again

**Found by** an audit of the operator's tools.

**How it showed.** One sector of a lone depot's log was zeroed. `salvage` said "no save is lost", `verify` exited with 8, and every van's `sync` with 7.

**Cause.** The sector held only nodes, of the newest mainline or of a merged commit. No commit of the log was lost, so all its records were believed.
A mend needs a peer, and no van had those nodes yet.

**Fix.** Where nodes were lost, a lone depot's salvage verifies it. If a record that it cannot do without is damaged, the log is cut at the first lost node
as at a lost commit, and what came after is merged again. Otherwise the damaged records are set aside. Any other replica is told to verify and mend.

**Test.** `a_lone_depot_makes_again_the_nodes_that_a_sector_took` in `crates/larchdb/tests/damage/no_damage_destroys_sound_work.rs`. The audit's sweep failed at such sectors before the fix.

**Cost.** That salvage reads the whole replica, and the depot is then like a restored copy.

**A sector inside a node** leaves a log that opens, so salvage found nothing lost. A depot now makes each retained mainline again from the one before and its commits,
and each commit's change from the mainlines around it. A node is taken only if it has the damaged one's hash, so no record changes. `salvage` and a server's repair both do this.
`no_damage/lone_depot.rs` ruins each node of three commits' steps in turn, and has a van sync after the salvage.

**The limit.** A value that was on the disk only once, such as a large one that a commit and mainline share, cannot be made again. It needs a peer or a backup.

**Tried and undone.** `d55c93c` had a lone depot's salvage make damaged commits and mainlines from each other, by hash, and cut the log at the first commit that reached what was left.
That passed the script, but an audit showed that the cut brought back undone work and set sound saves against the values that they had replaced ([D48](D48-salvage-cut-a-sound-log.md)).
It also showed that the script ruins a commit's own copy, which every van asks for, and not mainline's leaf. Only the half that remakes nodes and cuts nothing was kept.
