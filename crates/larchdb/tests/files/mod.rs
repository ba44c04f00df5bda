//! Imports, exports and working copies.

mod a_file_replaces_only_what_its_writer_saw;
mod a_files_edit_ends_as_a_commits_would;
mod a_working_copy_keeps_the_last_copy_of_work;
mod a_working_copy_may_be_open_elsewhere;
pub(crate) mod a_working_copy_saves_just_its_edits;
mod geopackages_keep_their_meaning;
mod imports_meet_other_work_truly;
mod ordinary_files_are_read_rightly;
