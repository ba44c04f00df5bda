# D22. A passing read error lost the correction of a delivered commit

**Found by** an audit.

**How it showed.** A van delivered a wrong key, and the crew deleted it. Reads failed during the next bundle. The day's other
edits came back by themselves, and the wrong key stayed on mainline.

**Cause.** The dropped commit was to be withdrawn only on the keys that could be read at the time. What was set aside was the net
change, in which a put and a delete are nothing.

**Fix.** The commit's change is set aside too. Once the edits are back, its keys are added to those to withdraw. If the commit has
reached the branch by then, only those that the crew had corrected are added, since the others were not saved a second time.

**Tests.** `a_correction_comes_back_with_the_edits_that_were_set_aside` in `crates/larchdb/tests/damage/no_damage_destroys_sound_work.rs`.

**Cost.** One more record for each dropped commit. The correction waits until all of the branch's edits and the whole commit can
be read. If some never can, it stays among the keys that were named as lost.
