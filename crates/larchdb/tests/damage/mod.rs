//! Failing disks, and repair.

mod disk_errors_tell_the_truth;
mod lost_saves_show_in_every_interface;
mod no_damage_destroys_sound_work;
mod no_sector_takes_a_key;
mod repair;
mod salvage_keeps_what_came_later;
mod work_gets_home_from_a_bad_disk;
