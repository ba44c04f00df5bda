//! The prolly tree of Larch.
