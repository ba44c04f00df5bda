//! One replica: transactions, searches and progress.

mod a_dying_process_is_waited_for;
mod a_guard_covers_all_that_a_call_does;
mod a_search_equals_a_scan;
mod a_transaction_cannot_wait_for_itself;
mod a_transaction_never_deadlocks;
mod keys_are_replaced_in_place;
mod long_work_reports_its_progress;
