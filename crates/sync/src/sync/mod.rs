//! Exchanging work with peers.
//!
//! Commits flow towards depots and mainlines flow towards vans. Each side says what it has, and the
//! other pulls what it lacks, so a link may be cut or a process killed at any point.
//!
//! [`Replica::sync`](crate::Replica::sync) and [`Replica::clone_from`](crate::Replica::clone_from)
//! do one exchange. A [`Node`] keeps a replica in sync for as long as it runs. It takes links from
//! sockets or from a simulator, and reads the time only from Tokio.

pub(crate) mod attachments;
mod branch_turn;
mod budget;
mod clone;
pub(crate) mod commits;
mod deletions;
pub(crate) mod depot;
pub(crate) mod device;
mod housekeeping;
mod indexes;
pub(crate) mod link;
mod node;
mod peer_history;
mod rekey;
mod repair;
pub(crate) mod report;
pub(crate) mod role;
pub(crate) mod room;
mod server;
mod settle;
mod tend;
pub(crate) mod van;
mod view;
pub(crate) mod waiting;

pub use clone::{CloneOptions, clone_first_over, clone_only_over, clone_over};
pub use larch_core::replica::{Barred, Membership, Recovered};
pub use larch_core::threads::{expect_little_work, start_runtime};
pub use larch_net::{Link, Traffic};
pub use node::Node;
pub use peer_history::PeerWrites;
pub use rekey::rekey_over;
pub use server::Server;
pub use settle::Synced;

pub use self::attachments::FetchedAttachments;
pub use self::link::peer::PeerStatus;
pub use self::link::sockets::{ServeLock, ServeOptions};
pub use self::report::event::{Event, Observer};
pub use self::report::health::{Health, TaskFailures};
pub use self::report::overview::{MemberStatus, Overview, Standing};
pub use self::report::tonight::RECENT_HOURS;
pub use crate::exchange::calls::OutOfTouch;
pub use crate::exchange::no_delta::{NoDelta, TreeComparisons};
use crate::exchange::step;
