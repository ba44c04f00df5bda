//! Limits on disk and memory.

mod a_depot_keeps_no_file_for_a_small_commit;
mod a_full_device_frees_itself;
mod a_slow_download_outlasts_collections;
mod conflicts_fit_in_memory;
mod every_job_makes_room;
mod making_room_holds_up_no_step;
mod many_commits_fit_in_memory;
mod one_budget_for_room;
mod replaced_values_give_way;
mod transfers_fit_the_disk;
mod undo_gives_way_to_a_full_disk;
