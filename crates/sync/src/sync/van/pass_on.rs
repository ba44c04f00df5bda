//! Passing steps on while they download, so that a van with no depot does not wait a whole step for each hop.
//!
//! The word only travels away from depots. Vans could otherwise keep a step alive that none of them can get.

use std::sync::Arc;

use crate::sync::link::peer::{Peer, Told, UNREACHED};
use crate::sync::step::Step;
use crate::sync::van::Van;
use crate::sync::van::follow::{Follower, STEPS_AHEAD};
use crate::sync::view::View;

impl Van {
    pub(in crate::sync) fn untold_coming(
        &self,
        van: &Peer,
        own_distance: u8,
        told: &mut Told,
    ) -> Option<Vec<Step>> {
        let is_further = van.state().distance.is_some_and(|theirs| theirs > own_distance);
        let mut coming = Vec::new();
        if is_further && own_distance < UNREACHED && !van.is_brief {
            coming.extend(self.follower().unapplied().iter().take(STEPS_AHEAD));
        }
        // Steps that have been applied drop off the front, which the head tells.
        let is_news = !told.coming.ends_with(&coming) || (coming.is_empty() && !told.coming.is_empty());
        told.coming.clone_from(&coming);
        is_news.then_some(coming)
    }

    pub(in crate::sync) fn hear_coming(&self, van: &Peer, coming: Option<Vec<Step>>) {
        let Some(coming) = coming else { return };
        let roster = self.view().roster.clone();
        let is_sound = |step: &Step| step.claim.parcel.is_some() && step.check(&roster).is_ok();
        let coming = coming.into_iter().take(STEPS_AHEAD).filter(is_sound).collect();
        self.update_peer(van, |state| state.source.coming = coming);
    }
}

impl Follower {
    /// With no depot in reach: a step that another van is downloading, and that follows on from what is queued here.
    pub(in crate::sync) fn next_coming(&self, view: &View) -> Option<(Arc<Peer>, Step)> {
        let from = self.state.unapplied.lock().back().map_or(view.mainline, |step| step.claim.to);
        let setbacks = self.setbacks();
        let follows_on = |step: &&Step| {
            step.claim.is_open(from, view.reached.iter().copied())
                && !view.reached.contains(&step.claim.to)
                && step.still_counts(&view.roster)
                && !setbacks.has_failed(&step.claim)
        };
        let offer = |van: Arc<Peer>| {
            let step = *van.state().source.coming.iter().find(follows_on)?;
            Some((van, step))
        };
        self.peers().into_iter().filter(|_| self.depots().is_empty()).find_map(offer)
    }
}
