//! A stand-in fleet for Larch: a process for each replica, with real sockets and disks, behind shaped links.
//!
//! A [`Plan`] places a [`Scenario`]'s replicas on hosts. Each [`Host`] goes through the same phases:
//! `found` (one host only), `prepare`, and then `day`, `night` and `report` for each night. The hosts'
//! [`Report`]s merge into a [`Summary`]. Hosts never talk to one another, except as Larch's replicas.
//!
//! The runner drives only the `larch` program, and its checks share no code with it, so it can judge any build.
//! It links the codec only to learn what a direct delta would take.

mod day;
mod devices;
pub mod files;
mod host;
mod kernel;
mod larch;
pub mod link;
mod log;
mod model;
mod night;
mod notes;
mod plan;
mod prepare;
mod processors;
mod program;
mod report;
mod rows;
mod scenario;
mod server;
mod slow_disk;
mod topology;
pub mod whole_night;

pub use devices::Devices;
pub use host::Host;
pub use larch::Larch;
pub use plan::{HostPlan, Plan};
pub use program::{step, until_interrupted};
pub use report::{Report, Summary, table};
pub use scenario::{Fault, Milliseconds, Path, Scenario};
pub use server::{Announcement, Server, Share, Usage};
pub use topology::Member;
