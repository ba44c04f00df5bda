//! Every test of this crate, as one program.

mod a_bad_change_is_not_encoded;
mod a_block_says_what_it_will_read;
mod an_observer_sees_every_edit;
mod any_change_survives_the_trip;
mod changes_stay_small;
mod damaged_blocks_are_refused_or_harmless;
mod outlines_travel_as_geometry;
mod stored_blocks_still_decode;
mod support;
mod windows_are_encoded_side_by_side;
