//! Holding, accepting and rejecting work.

mod a_decision_names_its_writes;
pub(crate) mod a_decision_takes_back_just_what_was_meant;
mod a_refill_counts_as_overwrites;
mod a_rejection_drops_no_value_by_a_guess;
mod a_slip_hides_no_earlier_save;
pub(crate) mod a_slip_waits_for_an_operator;
mod held_work_stays_held_until_it_is_decided;
mod rejections_made_apart_are_judged_together;
mod show_names_what_a_commit_withdrew;
mod withdrawn_writes_leave_no_trace;
