//! Commits, logs, dates and undo.

mod a_branch_has_all_its_own_work;
mod a_commit_carries_its_saves;
mod a_copied_disk_is_not_believed;
mod a_depot_reads_any_date;
mod a_name_never_shadows_an_id;
mod a_new_depot_answers_as_its_source;
mod a_van_can_say_what_changed_overnight;
mod history_gives_what_mainline_held;
mod history_hides_no_conflict;
mod latest_writes;
mod logs_have_the_true_order_and_dates;
mod long_histories_are_streamed;
mod undo_stops_at_mainline;
mod undo_takes_back_only_your_own;
mod undoing_a_merge_restores_the_head;
