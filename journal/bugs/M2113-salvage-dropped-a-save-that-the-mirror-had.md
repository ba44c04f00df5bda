# M2113. Salvage dropped a save that the mirror had

**Found by** an independent reading of the code, and then a test on a real file system.

**How it showed.** After a power cut, one sector of the last small save could not be read. `salvage` dropped that confirmed save, and said that nothing was lost.

**Cause.** Opening and salvage each decided where the log ends. Only opening had learnt of the mirror, and only it corrected a single wrong bit.

**Fix.** Both now lay the mirror's two slots over the log, and then call `Cursor::cut_at_the_end`. So salvage also recovers the last two saves after a clean stop.

**Test.** `no_power_cut_with_any_one_unreadable_sector_loses_a_commit_in_silence`, and the two tests of salvage beside it.
