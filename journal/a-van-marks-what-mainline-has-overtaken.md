# A van marks what mainline has overtaken

**Problem.** A branch applies its unmerged commits to mainline's values. Values do not show who wrote them, so if others change `A` to `B` and back, an unmerged `C` over `A` looks settled, and mainline then makes a conflict.
T96, S382 and S385 were all this. Each fix read one more clue from the ledger, and three rules of the turmoils were still expected to fail.

| Option | Outcome |
|---|---|
| Read clues: notices of resolutions, sides that only a choice explains, reverts | Built earlier. No clue can reveal an ordinary save of an old value, since its author does not know that it is one |
| Mainline names the writer of each value | Not built. It is exact, but needs a new format and space for each of 2 billion keys |
| Every commit sketches its keys in the ledger | Not built. At 6 bytes a key it would add 48 MB a day to every van, for a million commits of 8 edits |
| Mark every unmerged key once mainline has any work that its write had not seen | Chosen |

**Why.** The rule needs only a comparison of two ledgers, which stops at the first unseen commit. It marks many keys needlessly, but only until their commit merges.
A crew's own earlier commits are not news, so a lone van marks nothing. A device cannot list the fleet's commits, so any new ledger counts.

**The mark must only inform.** A save of a guessed value used to become a join. With most unmerged keys marked, that would make needless conflicts.
So there are two sets: `ProvisionalKeys` for reads, and the much smaller `Guesses` for saves, check-ins and the stamps of exported rows.

**Wrong guesses.** The docs said that a depot has no provisional keys, but its local branches go by values too. It follows the same rule now.
Not all notices could go: a save still needs to know of another crew's put-back of a record's creation, or saving the record as shown would write nothing.

**What is lost.** Where the ledger proved that a dropped side had been kept, a van used to show the conflict early. It now shows its own choice, marked, until that merges.

**Cost.** A lookup on an overtaken branch reads each unmerged commit. A scan gathers their keys once. Neither has been timed.

**Check.** After each step the crew model requires an unmarked key to show every value that mainline will have. Before, it required only the crew's own.
