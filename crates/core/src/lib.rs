//! A Larch replica by itself: its branches, mainline, members, review, room and rescue, and files in and out.
//!
//! This crate is a part of `larchdb`, which has the interface for programs.
#![allow(missing_docs, reason = "most of what is public here is only for the crates above")]

pub mod api;
pub mod dates;
mod environment;
pub mod files;
pub mod proof;
pub mod replica;
pub mod row;
pub mod tables;
pub mod threads;

use api::*;
use replica::Replica;

#[cfg(test)]
mod test_van;
