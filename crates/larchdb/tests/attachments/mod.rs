//! Attachments and purges.

mod a_purge_destroys_just_what_it_should;
mod an_absent_volume_is_an_error;
mod an_unreadable_attachment_is_damaged;
mod attachments_are_kept_until_purged;
mod attachments_work_in_every_interface;
mod the_cache_keeps_what_readers_ask_for;
