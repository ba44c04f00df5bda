//! Links and nights.

mod a_bad_night_costs_one_delta;
mod a_bulk_load_always_finds_a_base;
mod a_working_crew_sees_its_colleagues;
mod any_night_on_every_shape;
mod commits_cost_one_delta;
mod every_night_ends;
mod first_pieces_are_pushed;
mod night;
mod one_commit_holds_up_no_other;
mod status_says_where_work_is;
mod uploads_and_relays_cost_one_delta;
