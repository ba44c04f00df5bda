//! Splits and joins of lots.

mod a_number_stands_for_one_lot_at_a_time;
mod any_history_of_splits_keeps_the_land;
mod splits_and_joins_lose_no_land;
mod wrong_land_is_always_a_conflict;
