//! A van's part: getting commits to a depot, and following mainline.

mod apply;
mod ask_the_way;
mod carriers;
mod failover;
pub(super) mod follow;
mod namesakes;
mod news;
mod pace;
mod pass_on;
pub(super) mod progress;
mod receipts;
mod search;
mod settle;
pub(super) mod source;
mod stream;
mod tend;
mod uploads;

use std::convert::Infallible;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use larch_core::replica::Underway;
use tracing_mutex::parkinglot::Mutex;

use self::carriers::Carriers;
use self::follow::{Follower, Following};
use self::progress::Uploaded;
use crate::sync::link::peer::Peer;
use crate::sync::repair::own_disk::Borrowings;
use crate::sync::role::NodeWith;
use crate::sync::waiting::vitals::{Probing, watch_disk};
use crate::{Goal, Replica, Result};

pub type Van = NodeWith<VanState>;

pub struct VanState {
    following: Arc<Following>,
    carriers: Mutex<Carriers>,
    uploaded: Mutex<Uploaded>,
    /// The newest link to a depot, which may have closed.
    last_depot: Mutex<Option<Arc<Peer>>>,
    /// What has been heard and not yet stored.
    underway: Mutex<Underway>,
    pub(in crate::sync) borrowings: Mutex<Borrowings>,
}

impl VanState {
    pub fn read(replica: &Replica) -> Result<VanState> {
        Ok(VanState {
            following: Following::read(replica)?,
            carriers: Mutex::default(),
            uploaded: Mutex::default(),
            last_depot: Mutex::default(),
            underway: Mutex::default(),
            borrowings: Mutex::default(),
        })
    }
}

impl Van {
    pub(in crate::sync) fn tasks(&self) -> Vec<BoxFuture<'_, Infallible>> {
        vec![
            self.retrying("sharing saves", || self.tend_branch()).boxed(),
            self.pack_ahead().boxed(),
            self.retrying("seeking commits", || self.help_search()).boxed(),
            self.retrying("seeking commits", || self.speak_up_if_stranded()).boxed(),
            self.retrying("fetching a commit", || self.keep_depots_commits()).boxed(),
            self.retrying("sharing saves", || self.seal_for_waiters()).boxed(),
            self.retrying("asking a depot", || self.confirm_for_waiters(Goal::Delivered)).boxed(),
            self.retrying("asking a depot", || self.confirm_for_waiters(Goal::Current)).boxed(),
            self.retrying("following mainline", || self.follow_despite_saves()).boxed(),
            watch_disk(self, Probing::WhenWorkIsSlowOrFails).boxed(),
        ]
    }

    /// The tasks of a link to a depot that this van stays with.
    pub(in crate::sync) async fn attend(&self, depot: &Peer) -> Infallible {
        tokio::select! { biased;
            never = self.retrying("comparing mainlines", || self.make_up_for(depot)) => never,
            never = self.mind_depot(depot) => never,
        }
    }

    pub(in crate::sync) fn follower(&self) -> Follower {
        self.with(self.state.following.clone())
    }
}
