//! Bulk movement between replicas. Everything here resumes after a cut and checks what it receives.

mod error;

pub use error::{Error, Result};
