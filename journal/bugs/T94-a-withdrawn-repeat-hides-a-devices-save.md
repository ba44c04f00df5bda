# T94. Withdrawing a repeat hides a device's own save

**Fixed for bundles.** A round by file no longer withdraws anything. It is still open for a link that is cut between two rounds, and that has no test.

**How it showed.** In 2 of 18 random histories, a device's branch lacked one of its confirmed saves after a round of bundles. Mainline had it, and the next round brought it back.

**Cause, by reading.** Once an original and its stand-in have both merged, the device withdraws one. Until a depot has merged that, the branch guesses at the result, and its guess takes back both.
`get` calls the key provisional, but a scan just lacks it. Over a link the next round follows at once.
