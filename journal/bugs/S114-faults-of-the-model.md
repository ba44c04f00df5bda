# S114. Histories that the crew model misjudged

Each kind is a scripted history in the crew model's tests, with its end pinned.

| Seed | Called | What happened | Fix |
|---|---|---|---|
| 131006997, 141007322 | `Lost` | One twin made an object, and the other made it and took it back, which writes nothing. A third crew edited the object, and then deleted the record. The oracle wanted the state from before the object as a side. But a write that replaces a doubted one replaces what lay under it, and with no edit in between the oracle agreed. It lost the link at the edit, which rightly leaves the doubt standing | Removing an object may replace the absence under its doubted creation, if the crew was shown the creation or an edit of it. Choosing the object over its absence already could |
| 131004593 | `FalseConflict` | A pick changed a guessed record, and a save changed it back in another spelling. The model means such a save to keep the old text, but noted that text only at a save, not at a pick. So it expected no write. Larch's result is the same as with one spelling | The text is noted before every step |
| 141007872, 143012665 | `FalseHistory` | A merge was undone and made again, and a depot merged the two words in different steps. Its history gave the conflict that mainline had held in between. The model left states with a doubt out of those that it compared with | A state that an earlier mainline was seen to hold, with just those writers, counts |
| 145027901, 146001572, 146011668 | `Lost` | As the first row, but the last write was of a whole record, since merging by field had been turned off, or it restated a guessed object | Every write but an edit inside the object may do so |
| 145022864, 145032209 | `SettledUnasked`, `FalseHistory` | A table has both fields of `site` in one cell. A crew typed a cell that it had imported, by way of the other field, and corrected it. That is an ordinary write, and the oracle required a put-back | The oracle knows that cell |
| 146013954 | `FalseHistory` | As 141007872, but the depot held that mainline only in the middle of a sync, so the model had not seen it | It reads the mainline that took the write, and has the oracle judge that too |
| 147007422, 147009483 | `Failed` | Two depots revoked a van and gave it new keys, apart. One held the second key out by its own revocation, and the model took that to show that it had heard of the other's. So it did not expect the third key to be covered | A key that was covered from the start shows nothing by being out |
