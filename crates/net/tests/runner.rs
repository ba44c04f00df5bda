//! Every test of this crate, as one program.

mod bounds;
mod calls;
mod common;
mod liveness;
mod speeds;
mod tls_over_tcp;
