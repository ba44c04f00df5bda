//! What operators see.

pub(super) mod event;
pub(super) mod health;
pub(super) mod overview;
pub(super) mod recent_work;
pub(super) mod roll;
pub(super) mod sharing;
pub(super) mod sightings;
pub(super) mod tonight;
pub(super) mod underway;
