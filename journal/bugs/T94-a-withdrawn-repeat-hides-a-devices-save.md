# T94. Withdrawing a repeat hides a device's own save

**How it showed.** In 2 of 18 random histories, a device's branch lacked one of its confirmed saves after a round of bundles. Mainline had it, and the next round brought it back.

**Cause, by reading.** Once an original and its stand-in have both merged, the device withdraws one. Until a depot has merged that, the branch guesses at the result, and its guess takes back both.
`get` calls the key provisional, but a scan just lacks it. Over a link the next round follows at once.

**Fix.** A device withdraws a stand-in only once mainline has the original, so its branch takes that withdrawal to change nothing. Rounds by file therefore withdraw too.
