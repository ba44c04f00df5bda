//! Every test of this crate, as one program.

mod a_branch_shows_a_kept_side;
mod a_file_is_known_again;
mod a_keys_history_is_true;
mod a_late_commit_stays_settled;
mod a_late_commit_stays_withdrawn;
mod a_sample_of_histories_passes;
mod a_side_that_is_joined_again_stays;
mod a_withdrawn_text_is_not_taken_for_an_absence;
mod barred_commits_return_with_their_author;
mod copies_and_corrections_end_right;
mod dense_histories_end_right;
mod devices_keep_their_promises;
mod doubts_end_right;
mod files_and_keys_cost_no_write;
mod files_change_only_what_was_typed;
mod known_histories_end_right;
mod parts;
mod rare_meetings_end_right;
mod rulings_made_apart_cost_no_write;
mod saves_stay_open_while_mainline_moves;
mod slips_are_reviewed_at_depots_apart;
mod spellings_make_no_conflict;
mod support;
mod the_oracle_refuses_wrong_ends;
mod undo_stops_at_a_copys_commits;
mod work_left_with_an_old_key_is_named;
