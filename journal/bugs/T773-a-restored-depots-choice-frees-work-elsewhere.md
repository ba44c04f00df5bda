# T773. A restored depot's choice frees work at another

**Found by** a review of the fix for [T660](T660-repeating-one-policy-hid-the-next.md).

**How it shows.** One limit is changed at a restored depot before it meets another. That one drops the lost hold, and merges the work.

**Cause.** The latest choice wins, and only the restored depot doubts the editions that it passed over.

**Fix.** Policies are [signed decisions](../decisions-are-signed-facts.md), with a topic for each limit and each member.

**Test.** `a_restored_depots_choice_frees_no_work_at_another`.
