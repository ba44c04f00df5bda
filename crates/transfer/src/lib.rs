//! Bulk movement between replicas. Everything here resumes after a cut and checks what it receives.

mod error;
pub mod parcels;
pub mod trees;

pub use error::{Error, Result};
pub use parcels::{Fetch, Flaw, PIECES, Parcel, Shelf, Swarm};
pub use trees::{
    FindTree, TREES, TreeServer, expire_pins, fetch_tree, forget_fetches, forget_served, repair,
};
