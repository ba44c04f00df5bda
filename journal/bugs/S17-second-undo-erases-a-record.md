# S17. A second undo erased a record

**Found by** an audit.

**How it showed.** A crew entered a record, corrected it and deleted it, committing each. The second `undo` left the key absent, and mainline took that.

**Cause.** The deletion was a put-back, which withdrew both writes for good. Undoing the correction was another put-back, with nothing left under it to return to.

**Fix.** Where a later put-back has withdrawn a write from before the undone one, the old value is written afresh.

**Test.** `undo_goes_back_a_save_at_a_time_through_a_put_back`, in `withdrawn_writes_leave_no_trace.rs`, and a motif of the model.

**Cost.** That undo is an ordinary write, so it can conflict.
