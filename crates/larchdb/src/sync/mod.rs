//! Exchanging work with peers.
//!
//! Commits flow towards depots and mainlines flow towards vans. Each side says what it has, and the
//! other pulls what it lacks, so a link may be cut or a process killed at any point.
//!
//! [`Replica::sync`](crate::Replica::sync) and [`Replica::clone_from`](crate::Replica::clone_from)
//! do one exchange. A [`Node`] keeps a replica in sync for as long as it runs. It takes links from
//! sockets or from a simulator, and reads the time only from Tokio.

mod addresses;
mod allowance;
mod announce;
mod answer;
mod apply;
mod ask_the_way;
mod bases;
mod branch_turn;
mod budget;
mod carriers;
mod claims;
mod clone;
mod coders;
mod conversation;
mod custody;
mod dialling;
pub(crate) mod directions;
mod errands;
mod event;
mod failover;
mod fitting;
mod follow;
mod greeting;
mod head_start;
mod health;
mod housekeeping;
mod intake;
mod laggards;
mod lead;
mod ledgers;
mod lend;
pub(crate) mod message;
mod missing;
mod node;
mod older_depots;
mod orders;
mod overview;
mod pacing;
mod packing;
mod pass_on;
mod peer;
mod peer_history;
mod plan;
mod publish;
mod pull;
mod pulse;
mod pushing;
mod receipts;
mod receive;
mod rejoin;
mod rekey;
mod repair;
mod replay;
mod roster_news;
mod safekeeping;
mod server;
mod settle;
mod shortcuts;
mod sightings;
mod sockets;
mod tend;
mod tonight;
mod trees;
mod underway;
mod view;

use crate::exchange::step;

pub use crate::exchange::no_delta::{NoDelta, TreeComparisons};
pub(crate) use crate::exchange::parcels::set_aside_damaged_parcels;
pub use crate::replica::{Barred, Membership, Recovered};
pub use crate::threads::start_runtime;
pub use clone::{CloneOptions, clone_over};
pub use event::{Event, Observer};
pub use health::{Health, TaskFailures};
pub use larch_net::{Link, Traffic};
pub use node::Node;
pub use overview::{MemberStatus, Overview, Standing};
pub use peer::PeerStatus;
pub use peer_history::PeerWrites;
pub use rekey::rekey_over;
pub use server::Server;
pub use settle::Synced;
pub use sockets::{ServeLock, ServeOptions};
pub use tonight::RECENT_HOURS;
