# A40. An offer that was withdrawn marked a van until it offered something else

**Found by** work on A5, as a limit of that fix.

**How it showed.** A van that no longer had the commit, as after an undone merge or a restore, kept "Work to deliver" through any number of syncs.

**Cause.** The stored offers were replaced only by a link that offered something.

**Fix.** A link's first news lists all that the peer has to deliver, so it replaces them even if it lists nothing. A commit is also
struck off when the peer answers that it no longer has it.

**Test.** `an_offer_that_was_taken_back_marks_a_van_only_until_its_next_call`, in `crates/larchdb/tests/http/the_page_is_green_only_when_all_is_in.rs`.

**Cost.** None.

**What failed.** A5 found it wrong to forget the offers as a link begins. Waiting for its first news is right, since a link that sends
none, such as a repair's, changes nothing.
