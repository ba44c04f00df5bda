//! Steps as they are made and applied. The replica [stores](larch_core::replica::steps) them.

pub mod blend;

pub use larch_core::replica::steps::step::*;
