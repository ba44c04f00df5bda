//! Bulk movement between replicas. Everything here resumes after a cut and checks what it receives.

mod error;
pub mod parcels;
pub mod trees;

pub use error::{Error, Result};
pub use parcels::{Fetch, Flaw, PIECES, Parcel, Shelf, Swarm};
pub use trees::{
    FindTree, TREES, TreeServer, copy_tree, expire_pins, fetch_tree, fetch_tree_giving_way, forget_fetches,
    repair,
};
