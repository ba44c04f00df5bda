//! What a van or a device is waiting for from a depot.

use std::time::Duration;

use crate::sync::link::peer::Peer;
use crate::sync::van::Van;
use crate::sync::view::View;
use crate::sync::waiting::fitness::Fitness;

/// What a sound depot may take over a small call, beyond the round trip.
const PROMPT: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Owed {
    /// An answer to a ping.
    SignOfLife,
    /// It says so of itself, and little can come until that ends.
    Fitness(Fitness),
    FirstNews,
    /// From a van that stands in for a depot.
    WayToDepot,
    Route,
    Download,
    /// Word that it holds the commits that it was offered.
    Taking,
    /// A mainline with all of the member's own, or of the other depots'.
    CatchingUp,
    /// A mainline with the crew's work in it.
    Merge,
    /// To a device's call.
    Answer,
    /// A device's ranges, with its crew's work in them.
    Slice,
    /// An answer about an attachment, on a link that has broken since it was asked.
    Attachment,
}

impl Owed {
    pub fn explain(self, depot: &Peer) -> String {
        let trouble = match self {
            Owed::SignOfLife => "does not answer pings",
            Owed::Fitness(fitness) => return format!("{} says that {fitness}", depot.name()),
            Owed::FirstNews => "is linked, but has not said what it has",
            Owed::WayToDepot => "is no depot",
            Owed::Route | Owed::Download => "has a later mainline, but is not sending it",
            Owed::Taking if depot.state().conduct.cannot_store => "cannot store the work that it is sent",
            Owed::Taking => "has not taken the work that it was offered",
            Owed::CatchingUp => "lacks commits that another depot has merged",
            Owed::Merge | Owed::Slice => "has the crew's work, but has not merged it",
            Owed::Attachment => "did not answer about an attachment",
            Owed::Answer => "is slow to answer",
        };
        format!("{} {trouble}", depot.name())
    }
}

impl Van {
    /// `None` only if the two have the same mainline and nothing to merge, or if this replica waits for itself.
    pub(in crate::sync) fn owed_by(&self, depot: &Peer, view: &View) -> Option<Owed> {
        let has_broken = depot.caller.is_closed() || depot.state().conduct.is_silent;
        let attachment = (has_broken && depot.attachments.awaits_an_answer()).then_some(Owed::Attachment);
        self.owed_in_edits(depot, view).or(attachment)
    }

    fn owed_in_edits(&self, depot: &Peer, view: &View) -> Option<Owed> {
        let (done, wanted) = self.swarm.progress();
        let is_unmerged = view.due_to_merge(self.replica.name()).is_some();
        let (fitness, news_heard) = {
            let state = depot.state();
            (state.conduct.fitness, state.news_heard)
        };
        if fitness == Fitness::Stalled {
            Some(Owed::Fitness(fitness))
        } else if news_heard == 0 {
            Some(Owed::FirstNews)
        } else if !self.slicing.is_device() {
            if done < wanted { Some(Owed::Download) } else { self.owed_to_a_van(depot, view, is_unmerged) }
        } else if depot.caller.longest_wait() > depot.caller.round_trip() + PROMPT
            || depot.caller.dropped_a_call()
        {
            Some(Owed::Answer)
        } else if depot.state().lacks_slice {
            Some(Owed::CatchingUp)
        } else {
            is_unmerged.then_some(Owed::Slice)
        }
    }
}
