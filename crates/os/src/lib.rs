//! What Larch asks of the operating system, apart from the store's disk, sockets and the program's signals.
//!
//! Only Linux is written. This crate answers questions, and its callers decide what follows from the answers.

pub mod clock;
pub mod errors;
pub mod files;
pub mod interfaces;
pub mod open_files;
pub mod permissions;
pub mod process;
pub mod streams;
pub mod threads;
