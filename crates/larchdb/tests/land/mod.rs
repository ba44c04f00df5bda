//! Splits and joins of lots.

mod any_history_of_splits_keeps_the_land;
mod splits_and_joins_lose_no_land;
mod wrong_land_is_always_a_conflict;
