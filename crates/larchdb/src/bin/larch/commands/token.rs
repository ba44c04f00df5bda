//! `token`.

use anyhow::Result;
use clap::Args;
use larchdb::http::Token;

use crate::context::Context;
use crate::output::Row;

#[derive(Args)]
pub struct Show {
    /// Print the form that can only read, for monitors and the status page
    #[arg(long)]
    read_only: bool,
    /// Make a new token first. Both forms of the old one stop working at once
    #[arg(long)]
    rotate: bool,
}

pub fn token(context: &mut Context, Show { read_only, rotate }: Show) -> Result<()> {
    let replica = context.replica()?;
    let token = if rotate { Token::rotate(&replica)? } else { Token::load(&replica)? };
    let text = if read_only { token.read_only() } else { token.full() };
    context.out.emit(|| Row::new().with("token", &text), || &text)
}
