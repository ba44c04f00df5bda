# S45. By field, a record that was often made and put back cost the square of that

**Found by** work on the fix of N13, by reading.

**How it showed.** One merge of some thousands of commits that each made a record, or put it back, took time as their square.

**Cause.** A withdrawn creation stays while an edit rests on it, and that depends on each writer's view. The depot worked out every write's view of every creation.

**Fix.** The writes that were withdrawn together with a creation are left out, until a write that did not know of the withdrawal needs their view. No result changes.

**Test.** `a_record_that_is_made_and_edited_and_removed`, in `put_backs_cost_no_square.rs`. It counts steps, which the old code did not, so it was not run without the fix.

**Cost.** None. Time still grows as the withdrawn creations times the writes that stand.

**Not taken.** Dropping a creation once one write has seen it withdrawn needs that whatever saw that write saw the withdrawal too. A commit can lie about that, and depots of two releases would then differ.
