# X2903. Every tick replayed a hot key's writes

**Found by** an independent test, and in the profile of eight overloaded depots.

**How it showed.** One linked van saved and committed one key dozens of times a second, with no other writer. Over 2,687 commits, the depot's processor time for each went from 3.3 to 10.5 ms, and kept rising.
With 20,000 devices, eight overloaded depots slowed from 1,500 commits a second to about 500 within two minutes. `Window::settle` was then 16% of a depot's processor.

**Cause.** A window stops at a write that was made straight from mainline. If a crew commits more often than mainline comes back, each write is made over a pending one, so the window reached back to the first. Overload brings that about for every busy device.

**Options.**

- *Take a write at its word if its old value is mainline's, and it had seen every writer.* That needs no memory, but we could not show it to equal a replay. An old withdrawal, doubt or edit by field can lie anywhere in the window, and only reading the window finds it.
- *A new rule, under which a write over pending ones buries too.* That trusts the van's preview, which can hide a side. It would also be a rule that nearly every commit of a linked van names. We did not build it.
- *Remember what the last replay found.* We chose this, since it changes no result and no format.

**Fix.** A depot remembers a key's *survivor* in memory: the highest writer, if the window had only plain writes of whole values and all the others were replaced.
A plain write that descends from the survivor, was shown its value and has all of its ledger is the next survivor, with no replay. [`hot_keys.rs`](../../crates/history/src/hot_keys.rs) has the argument.
Each step hands the survivors to the next. They are all forgotten at a restart, or if mainline moves in any other way, or if a step brings a doubt, a late footing or a commit that was written off. Each hot key is then replayed once. They take about 32 MiB at most.
The same van's commits then cost 2.2 to 3.3 ms each over 3,075 commits. Both figures are single runs of a debug build on a busy machine.

**Test.** `a_hot_key_is_not_replayed_at_every_tick`. Without the fix, a tick's counted work grows from 27 to 241 in 110 ticks. With it, it does not grow.
The other test there compares each tick with a replay, in seeded chains with rivals, lies, marks, twins, footings and write-offs. It fails if any one of six conditions is taken out.
Three more made no difference in 300 seeds, and stay because the argument needs them: that ledgers only grow, that buried writes are plain too, and that an unusual step forgets all.

**Still open.** A chain is replayed at every tick if it has a put-back, a withdrawal, a join or an edit by field, or if two crews' writes keep overlapping. A flag that is set and cleared is such a chain: see `checks/open_bugs/a-busy-flag-is-replayed-at-every-tick.py`.
