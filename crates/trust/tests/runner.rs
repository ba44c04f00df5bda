//! Every test of this crate, as one program.

mod admission;
mod common;
mod decisions;
mod disputes;
mod invitation_text;
mod revocation;
mod rosters_swap_differences;
