# N87. The simulator misjudged a restated side

**Found by** the simulator: `--replay 18004439`, one of 10,000 fresh seeds.

**How it showed.** By field, a van imported a row that equalled one side of a conflict, and Larch committed that row as a join. The simulator said that nobody had asked for it.

**Cause.** The check was wrong, and Larch was right. A side of a conflict that only the van has worked out is a guess, so a save of it [must be recorded](S57-a-row-that-repeats-a-worked-out-side.md).
The check took a conflict for mainline's own if it had the same values. Here the van's pending commit wrote a value that was a side already, so the values were the same and the writers were not.

**Fix.** A conflict also counts as worked out on the van if a pending commit writes its key. The join must still be of the very value that the command was given.
Making Larch compare values alone was the other choice. It would drop the row whenever the depot then works the sides out otherwise.
