# S115. An undone edit of a guessed record disputed fields that it had not touched

**Found by** the crew model, at seeds 72101728 and 145027359.

**How it showed.** A crew reverts a write, and edits one field of the record that its van then guesses. One copy of the van undoes that edit. The other replaces the whole record, twice.
The record from before the edit was a side of a conflict, though the edited field was not in dispute.

**Cause.** A depot checks a guess against all the writes before it, and so reads them all. It did not once a later write had buried the edit, although the put-back made it count again.
With the record's creation missing, every field seemed to be guessed wrongly, and so to be the edit's own.

**Fix.** A buried guess has them read too, whenever buried writes count. That goes with rule 5, so commits of 0.2 merge as they did.

**Test.** `a_restored_vans_undo_brings_back_no_replaced_field`.
