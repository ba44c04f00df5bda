# Rule 10: a conflict stays settled when a lost commit turns up

**The problem.** A write-off breaks the chain of who saw what. A crew can then resolve a conflict whose sides owe something to a commit that it does not count as having seen.
When that commit turned up, the conflict reopened: [S58](bugs/S58-a-settled-lost-field-comes-back.md) and [S61](bugs/S61-two-needless-sides-by-field.md).

| Option | Verdict |
|---|---|
| Count a commit as seen if something that was seen had seen it | Not built. A write would replace, by way of others, values that it was never shown. And one that edited a record while its revert was written off would lose the record |
| Name the rule in every resolution | Not built. A depot of 0.3 would hold back every resolution by field, and all work after it |
| **Go by the values that the resolution was shown, and name the rule only near a write-off** | Kept |

Neither half can lose a standing write. The first drops a field's value only if the crew was shown that value and chose another, and passes nothing on to older writes.
The second drops only a field of a write that is withdrawn, and only where another write gives that field.

A van has no index of what is written off, so it reads the 16,384 entries of the ledger below and above the conflict's newest side. A miss only leaves the needless side, as before. A device has no such entries, and does not name the rule.
