//! `larchdb._native`: [`larchdb::Replica`] for Python. The classes that users see are in
//! python/larchdb, and `_native.pyi` there gives this module's types.

mod arguments;
mod attachments;
mod branch;
mod calling;
mod conflicts;
mod errors;
mod exit;
mod find;
mod fork;
mod handover;
mod marks;
mod owners;
mod records;
mod replica;
mod review;
mod saves;
mod scan;
mod server;
mod snapshot;
mod stream;
mod transaction;
mod waiting;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        arguments::to_bytes,
        attachments::{Download, Upload},
        branch::Branch,
        handover::{Handover, Tracer},
        replica::{Replica, Wait, Watch},
        scan::Scan,
        server::Server,
        snapshot::{Snapshot, check_proof},
        stream::{Stream, Unsearched},
        transaction::Transaction,
    };

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");
    #[pymodule_export]
    const MAX_KEY: usize = larchdb::MAX_KEY;
    #[pymodule_export]
    const MAX_VALUE: usize = larchdb::MAX_VALUE;
}
