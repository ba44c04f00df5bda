# S34. A depot that had once been restored could miss a later rollback

**Found by** work on another fix, by reading.

**How it showed.** A month after a restore, a depot's snapshot was rolled back. It merged as many commits as it had lost before a van showed it a lost mainline of its own.
It kept its token and its invitations, which a depot that had never been restored would have voided.

**Cause.** A known restore explained every unknown mainline that was no larger than the present one, for ever.

**Fix.** It explains only those that are no larger than the mainline of a week after it.

**Test.** `so_it_does_long_after_a_restore_though_it_has_merged_as_much_again`, in `a_depot_that_went_back_notices.rs`.

**Cost.** If a restored depot has not regained its size within a week, a van that was long away can void its token once more.
