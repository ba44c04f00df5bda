//! Room on the disk.

mod full_disk;
