//! Splits and joins of lots.

mod a_files_split_drops_no_edit;
mod a_number_stands_for_one_lot_at_a_time;
mod a_van_or_a_device_never_guesses_a_lot;
mod any_history_of_splits_keeps_the_land;
mod old_splits_lose_no_land;
mod splits_and_joins_lose_no_land;
mod wrong_land_is_always_a_conflict;
