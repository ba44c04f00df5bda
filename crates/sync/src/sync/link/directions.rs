//! The answer to a peer that asks the way to this replica's mainline.

use std::sync::Arc;

use larch_records::{encoding, tagged};

use crate::Result;
use crate::exchange::no_delta::NoDelta;
use crate::exchange::route::{Holdings, Route};
use crate::exchange::step::Step;
use crate::sync::Node;

tagged! {
    pub struct Directions {
        /// From one of the asker's mainlines towards the answerer's head.
        1 => steps: Vec<Step>,
        /// A [`NoDelta`], if there are no steps or they lead to a fork. It is left encoded, since a later release may know more reasons.
        2 => why_none: Vec<u8>,
    }
}

impl Directions {
    pub fn along(stored: Option<Route>, holdings: &Holdings, why_none: NoDelta) -> Directions {
        let has_reason = stored.is_none() || why_none == NoDelta::LacksCommits;
        Directions {
            steps: stored.map(|route| route.first_page(holdings.starts.first())).unwrap_or_default(),
            why_none: if has_reason { encoding::encode(&why_none).into() } else { Vec::new() },
        }
    }

    pub fn reason(&self) -> NoDelta {
        encoding::decode(&self.why_none).unwrap_or(NoDelta::NothingShared)
    }

    pub fn into_steps(self) -> Result<Vec<Step>, NoDelta> {
        if self.steps.is_empty() { Err(self.reason()) } else { Ok(self.steps) }
    }
}

impl Node {
    pub(in crate::sync) async fn stored_route_for(&self, holdings: &Arc<Holdings>) -> Result<Option<Route>> {
        let holdings = holdings.clone();
        self.work(move |node| node.stored_route(&holdings)).await
    }
}
