# V2124. A push left a deleted key on a device

**Found by** an independent test.

**How it showed.** A device that called itself current had a key which mainline had deleted.

**Cause.** A push edits the device's slice at the keys that differ between two mainlines. A round had given the device a mainline between those two, and a key that changed and changed back was not listed.

**Fix.** A list of keys is used only if it starts no earlier than the device's mainline. Otherwise the device is told to ask, which costs one more round.

**Test.** `a_step_during_a_round_is_news_if_the_round_missed_any_of_it_and_is_pushed_only_if_all`. Its earlier form expected the faulty push.
