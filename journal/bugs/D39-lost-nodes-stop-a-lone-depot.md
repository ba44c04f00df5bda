# D39. After a lost sector, `salvage` said that no save was lost, and a lone depot never synced again

**Found by** a tester of the operator's tools.

**How it showed.** One sector of a lone depot's log was zeroed. `salvage` said "no save is lost", `verify` exited with 8, and every van's `sync` with 7.

**Cause.** The sector held only nodes, of the newest mainline or of a merged commit. No commit of the log was lost, so all its records were believed.
A mend needs a peer, and no van had those nodes yet.

**Fix.** Where nodes were lost, a lone depot's salvage verifies it. If a record that it cannot do without is damaged, the log is cut at the first lost node
as at a lost commit, and what came after is merged again. Otherwise the damaged records are set aside. Any other replica is told to verify and mend.

**Test.** `a_lone_depot_makes_again_the_nodes_that_a_sector_took` in `crates/larchdb/tests/no_damage_destroys_sound_work.rs`. The tester's sweep failed at such sectors before the fix.

**Cost.** That salvage reads the whole replica, and the depot is then like a restored copy.

## Damage inside a node

**How it showed.** A sector that lay wholly inside a node left a log that opened. `salvage` found nothing lost, and no van could sync.

**Fix.** A lone depot's salvage always verifies it. A merged commit is made again from the step that merged it, and a retained mainline by merging its commits
into an earlier one. Hashes decide, so nothing is guessed, and the depot does not go back. If the current mainline or one of its own commits stays damaged,
the log is cut at the first commit that reaches the damage. That rule replaces the cut at the first lost frame.

**Tests.** `a_lone_depot_loses_nothing_to_damage_inside_a_node_of_its_last_steps` ruins each node of a step, in the current log and in a sealed one.
`a_lone_depot_saves_again_its_own_commit_that_no_step_gives_back` and `a_lone_depot_names_a_merged_value_that_is_ruined_and_goes_on` cover the cut.
The open bug's script failed before the fix and passes with it.

**Cost.** Every salvage of a lone depot reads the whole replica, several times if it is damaged.

**Wrong guesses.** The script says that it ruins a node of mainline, and a first fix looked only there. Mainline's leaf was packed, so the script had hit the commit's own
copy, which every van asks for. Cutting the log alone would not do either: a collection or a mend seals the log, and `serve` may have run one.

**Limit.** If the only copy of a value is ruined in a sealed segment, there is nothing to make it from. That needs a van that has it, or a backup.
