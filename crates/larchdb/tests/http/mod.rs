//! The HTTP interface and the review page.

mod clients_cannot_exhaust_a_server;
mod conditional_writes_lose_no_update;
mod ignores_nothing_that_it_is_sent;
mod imports_follow_the_same_rules;
mod keys_hold_any_bytes;
mod monitoring_tells_the_truth;
mod needs_the_token;
mod streams_are_whole_or_cut;
mod the_night_is_run_from_the_page;
mod the_page_is_green_only_when_all_is_in;
