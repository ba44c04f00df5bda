//! Durable nodes and records, with online collection.

mod disk;

pub use disk::{Access, Disk, DiskFile, Lock, MemoryDisk, OsDisk, SharedWords};
