//! Keys, revocations and limits.

mod a_member_stays_within_its_limits;
mod a_message_decides_nothing;
mod a_restored_depot_forgets_no_revocation;
mod a_revoked_depots_word_waits;
mod a_wrong_clock_expires_nothing;
mod an_heir_stays_out_without_its_depot;
mod decisions_reach_every_replica;
mod no_stolen_key_gets_back_in;
mod only_its_owner_opens_a_replica;
mod revoked_keys_stay_out;
mod trust;
