//! Offering a backlog of commits a page at a time.
//!
//! A message counts only once all of it has come, and offers go before the commits themselves. So a link that drops
//! would never get past a long list. The receiver asks for each further page when it has nearly pulled the last.

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;

use larch_history::CommitId;

use crate::Result;
use crate::exchange::runs::MOST_COMMITS;
use crate::sync::Node;
use crate::sync::link::message::{News, Request, ask};
use crate::sync::link::peer::Peer;

/// Pages double, so a cut wastes no more offers than the link has delivered commits, and a long round trip is soon filled.
pub const FIRST_PAGE: usize = MOST_COMMITS;
const LARGEST_PAGE: usize = 16 * MOST_COMMITS;

/// The sender's side.
pub struct Unoffered {
    commits: VecDeque<CommitId>,
    page: usize,
    /// Whether the peer has been told that there are more, and has yet to ask for them.
    is_held_back: bool,
}

impl Default for Unoffered {
    fn default() -> Unoffered {
        Unoffered { commits: VecDeque::new(), page: FIRST_PAGE, is_held_back: false }
    }
}

impl Unoffered {
    pub fn add(&mut self, commits: Vec<CommitId>) {
        let waiting = BTreeSet::from_iter(self.commits.iter().copied());
        self.commits.extend(commits.into_iter().filter(|id| !waiting.contains(id)));
    }

    pub fn give_all(&mut self, news: &mut News) {
        news.offers.extend(self.commits.drain(..));
    }

    /// Puts the offers of `news` behind those that wait, and gives it the next page if that is due.
    pub fn page(&mut self, news: &mut News) {
        self.commits.extend(news.offers.drain(..));
        if !self.is_held_back {
            news.offers.extend(self.commits.drain(..self.page.min(self.commits.len())));
            self.is_held_back = !self.commits.is_empty();
            news.has_more_offers = self.is_held_back;
        }
    }
}

/// The receiver's side.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum MoreOffers {
    #[default]
    None,
    /// After a page of so many.
    Unasked(usize),
    Asked,
}

impl MoreOffers {
    pub fn hear(&mut self, page: usize, has_more: bool) {
        if page > 0 {
            *self = if has_more { MoreOffers::Unasked(page) } else { MoreOffers::None };
        }
    }
}

impl Node {
    pub(super) async fn keep_asking_for_offers(&self, peer: &Peer) -> Result<Infallible> {
        loop {
            peer.until(|| {
                let state = &mut *peer.state();
                let left = state.wanted.len() + state.pulling.len();
                let is_due = matches!(state.more_offers, MoreOffers::Unasked(page) if left <= page / 2);
                is_due.then(|| state.more_offers = MoreOffers::Asked)
            })
            .await;
            ask::<()>(&peer.caller, &Request::Offers).await?;
        }
    }

    pub(super) fn offer_more(&self, peer: &Peer) {
        {
            let unoffered = &mut peer.told.lock().unoffered;
            (unoffered.page, unoffered.is_held_back) = (LARGEST_PAGE.min(2 * unoffered.page), false);
        }
        self.announce(peer, &self.view());
    }
}
