//! Replicas that hold only some ranges.

mod a_device_does_what_a_van_does;
pub(crate) mod a_device_holds_only_its_ranges;
mod a_device_is_safe_by_every_route;
pub(crate) mod a_device_keeps_in_step_by_bundles;
mod a_device_recovers_as_a_van_does;
mod a_device_says_what_it_lacks_in_every_interface;
pub(crate) mod a_devices_commit_keeps_one_id;
mod a_new_device_undoes_no_correction_with_an_old_file;
mod a_story_ends_alike_on_a_device_and_a_van;
