//! The fleet and its members: `init`, `invite`, `members` and `revoke`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use larchdb::{Member, Replica, Role};

use crate::context::Context;
use crate::output::{OneLine, Row, show};

#[derive(Args)]
pub struct Init {
    /// A new or empty directory [default: the one named by -C]
    dir: Option<PathBuf>,
    /// The depot's name in the fleet
    #[arg(long, default_value = "depot-1")]
    name: String,
}

pub fn init(context: &mut Context, Init { dir, name }: Init) -> Result<()> {
    let replica = Replica::init(context.new_dir(dir), &name)?;
    let text = || format!("Founded fleet {}, with {name} in {}", replica.fleet(), replica.dir().display());
    context.out.emit(|| show::replica_row(&replica), text)
}

#[derive(Args)]
pub struct Invite {
    /// The new replica's name. To replace a lost replica, revoke it and invite its name again
    name: String,
    /// What it will be
    #[arg(long, default_value = "van", value_parser = PossibleValuesParser::new(["van", "depot"]).map(|name| role(&name)))]
    role: Role,
    /// Replace a replica whose disk was wiped or destroyed, and still take its commits that other vans carry
    #[arg(long)]
    keep_old_key: bool,
}

fn role(name: &str) -> Role {
    if name == "depot" { Role::Depot } else { Role::Van }
}

pub fn invite(context: &mut Context, Invite { name, role, keep_old_key }: Invite) -> Result<()> {
    let invite = if keep_old_key { Replica::invite_keeping_old_key } else { Replica::invite };
    let invitation = invite(&context.replica()?, &name, role)?;
    let row = || Row::new().with("name", &name).text("role", role).text("invitation", &invitation);
    context.out.emit(row, || &invitation)?;
    if context.out.is_terminal && !context.out.json {
        context.out.note("keep this secret. Save it in a file, for `larch clone ADDRESS DIR --invite FILE`");
    }
    Ok(())
}

pub fn members(context: &mut Context) -> Result<()> {
    let members = context.replica()?.members()?;
    let width = members.iter().map(|member| member.name.len()).max().unwrap_or(0);
    for Member { name, role, key, expires, revoked } in members {
        let row = || {
            let row = Row::new().with("name", &name).text("role", role).with("key", &key);
            row.with("expires", expires).with("revoked", revoked)
        };
        let standing = if revoked { "revoked".into() } else { format!("until {}", show::time(expires)) };
        context
            .out
            .emit(row, || format!("{:width$}  {role:5}  {key}  {standing}", OneLine(&name).to_string()))?;
    }
    Ok(())
}

#[derive(Args)]
pub struct Revoke {
    /// The replica's name, or its key as `larch members` prints it
    member: String,
}

pub fn revoke(context: &mut Context, Revoke { member }: Revoke) -> Result<()> {
    context.replica()?.revoke(&member)?;
    let text = || format!("Revoked {member}. The other replicas learn of it as they sync");
    context.out.emit(|| Row::new().with("revoked", &member), text)
}
