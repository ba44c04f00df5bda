//! Every test of this crate, as one program.

mod a_sample_of_seeds_passes;
mod a_seed_replays_exactly;
mod bad_nights_are_weighed;
#[path = "../../model/tests/parts.rs"]
mod parts;
