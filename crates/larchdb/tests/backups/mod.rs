//! Backups, restores and who keeps a copy of what.

mod a_depot_that_went_back_notices;
mod a_disk_goes_only_when_it_may;
mod a_retiring_depot_hands_everything_over;
mod a_van_stops_carrying_what_has_merged;
mod backups_are_whole_while_serving;
mod backups_keep_last_copies;
mod backups_keep_the_key_private;
mod backups_outlast_random_faults;
mod copies_drop_nothing_on_a_guess;
mod lost_depots_work_comes_back;
mod nothing_on_one_disk_is_called_safe;
mod restores;
mod the_last_copy_is_never_dropped;
mod vans_copy_every_depots_commits;
