//! Tests that reach below the public API, to send what no honest replica would.
#![allow(clippy::unwrap_used)]

mod a_commit_that_was_left_out_is_withdrawn;
mod a_commit_without_its_ledger_gets_it;
mod a_depot_pushes_to_its_devices;
mod a_hot_keys_history_comes_whole;
mod a_later_release_is_understood;
mod a_lone_commit_is_encoded_once;
mod a_lost_stamp_costs_no_square;
mod a_policy_costs_an_ordinary_day_nothing;
mod a_run_gives_back_its_commits;
mod a_served_van_follows_beneath_its_saves;
mod a_step_is_encoded_as_it_merges;
mod a_stream_is_only_a_head_start;
mod a_sync_ends_whatever_else_goes_on;
mod a_trickle_is_taken_in_few_steps;
mod a_van_seals_only_what_peers_accept;
mod a_van_that_was_long_away_writes_once;
mod ageing;
mod any_depot_takes_a_devices_work;
mod any_number_of_facts_travel;
mod commits_are_decoded_as_they_arrive;
mod depots_share_the_decoding;
mod every_message_reads_back;
mod false_commits_never_block_mainline;
mod joins_cost_no_square;
mod lies_about_history_merge_the_same_everywhere;
mod limits_bind_a_device_that_ignores_them;
mod long_histories_meet_no_limit;
mod messages;
mod mutated_input_gives_errors;
mod no_wait_lasts_for_ever;
mod other_protocols_are_refused;
mod put_backs_cost_no_square;
mod review_costs_no_square;
mod rogue;
mod rogue_vans_hold_nobody_up;
mod rule_12_keeps_rival_splits_open;
mod rule_1_meets_older_releases;
mod rule_5_compares_values;
mod steps_apply_as_they_arrive;
#[path = "../../tests/support/mod.rs"]
pub(crate) mod support;
mod ticks_are_not_steps;
mod twins_cost_no_square;
mod unknown_rules_wait;
mod what_failed_is_not_tried_again;
mod work_finds_its_way_home;
