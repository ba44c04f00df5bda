//! Steps as they are made and applied. The replica [stores](crate::replica::steps) them.

pub mod blend;

pub use crate::replica::steps::step::*;
