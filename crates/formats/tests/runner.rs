//! Every test of this crate, as one program.

mod gis_files_give_one_result;
mod only_real_edits_change_a_record;
mod rows_apply_in_file_order;
mod sorter_matches_a_map;
mod spreadsheet_files_give_one_result;
mod support;
