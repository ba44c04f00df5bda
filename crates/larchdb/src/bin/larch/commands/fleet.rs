//! The fleet and its members: `init`, `invite`, `members`, `revoke`, `rekey` and `accept`.

use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::Result;
use clap::Args;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use larchdb::{Member, Refusal, Replica, Role};

use crate::context::Context;
use crate::exit::invalid;
use crate::options::read_text;
use crate::output::{OneLine, Row, progress, show};

const LONGEST_SECRET: usize = 64 << 10;

/// Reads the file that holds `what`: an invitation or a recovery key.
pub fn read_secret<T: FromStr<Err = Refusal>>(path: &Path, what: &str) -> Result<T> {
    if path.to_str().is_some_and(|text| text.parse::<T>().is_ok()) {
        return Err(invalid(format!(
            "that is the {what} itself, and other users can read a command's arguments; give the name of a file \
             that holds it, or - for standard input"
        )));
    }
    read_text(path, what, LONGEST_SECRET)?
        .parse()
        .map_err(|error| invalid(format!("{}: {error}", path.display())))
}

#[derive(Args)]
pub struct Init {
    /// A new or empty directory [default: the one named by -C]
    dir: Option<PathBuf>,
    /// The depot's name in the fleet
    #[arg(long, default_value = "depot-1")]
    name: String,
    /// A new file for the fleet's recovery key, best on a removable disk [default: beside DIR]
    #[arg(long, value_name = "FILE")]
    recovery_key: Option<PathBuf>,
}

pub fn init(context: &mut Context, Init { dir, name, recovery_key }: Init) -> Result<()> {
    let dir = context.new_dir(dir);
    let founded = match recovery_key {
        Some(file) => Replica::init_with_recovery_key(&dir, &name, file),
        None => Replica::init(&dir, &name),
    };
    let replica = founded.map_err(|error| crate::named::blame_folder(&dir, error))?;
    let membership = replica.membership()?;
    let file = membership.recovery_key_file.map(|path| path.display().to_string());
    let text = || format!("Founded fleet {}, with {name} in {}", replica.fleet(), replica.dir().display());
    context.out.emit(|| show::replica_row(&replica).with("recovery_key_file", &file), text)?;
    if !context.out.json {
        membership.warnings.iter().for_each(|warning| context.out.note(warning));
    }
    Ok(())
}

#[derive(Args)]
pub struct Invite {
    /// The new replica's name. To replace a lost replica, revoke it and invite its name again
    name: String,
    /// What it will be [default: van, or with --rekey what it is]
    #[arg(long, value_parser = PossibleValuesParser::new(["van", "depot"]).map(|name| role(&name)))]
    role: Option<Role>,
    /// Replace a replica whose disk was wiped or destroyed, and still take its commits that other vans carry
    #[arg(long)]
    // Off by default, because whoever has the old disk could go on writing. It spares an operator accepting the old van's
    // carried commits, which has not been measured. Give it only if that disk is surely gone:
    // journal/revoked-authors-and-new-keys.md.
    keep_old_key: bool,
    /// Let a member replace its key in place, with `larch rekey`
    #[arg(long)]
    rekey: bool,
    /// Let it write no key
    #[arg(long)]
    read_only: bool,
    /// Lift the limits that the name has had. With no option for limits, it keeps them
    #[arg(long)]
    unlimited: bool,
    #[command(flatten, next_help_heading = "To limit it to some keys, which makes it a device")]
    only: super::scope::Only,
}

fn role(name: &str) -> Role {
    if name == "depot" { Role::Depot } else { Role::Van }
}

pub fn invite(
    context: &mut Context,
    Invite { name, role, keep_old_key, rekey, read_only, unlimited, only }: Invite,
) -> Result<()> {
    let members = if rekey { context.replica()?.members_called(&name)? } else { Vec::new() };
    let present = members.iter().min_by_key(|it| it.revoked).map(|it| it.role);
    let role = role.or(present).unwrap_or(Role::Van);
    // A member that a lost depot admitted is unknown here, and needs a new key all the more.
    if rekey && present.is_none() {
        context.out.note(format_args!("this depot knows no member of that name, and invites it as a {role}"));
    }
    let access = larchdb::Access { only: only.keys()?, is_read_only: read_only };
    let replica = context.replica()?;
    let invitation = if !access.is_limited() && !unlimited {
        let kept = replica.limits_of(&name)?;
        if kept.is_none() && keep_old_key && !rekey && role == Role::Van {
            return Err(larchdb::Error::from(Refusal::LimitsUnknown { name }).into());
        }
        let invitation = if keep_old_key || rekey {
            replica.invite_keeping_old_key(&name, role)?
        } else {
            replica.invite(&name, role)?
        };
        if kept.is_some_and(|it| it.is_limited()) {
            context.out.note(format_args!("{name} keeps the limits that it had"));
        }
        invitation
    } else if role == Role::Depot {
        return Err(invalid("a depot cannot be limited"));
    } else if unlimited && access.is_limited() {
        return Err(invalid("give either limits or --unlimited"));
    } else if (keep_old_key || rekey) && replica.members_called(&name)?.iter().any(|it| !it.revoked) {
        return Err(invalid(
            "a member keeps its limits with its old key; to change them, revoke it and run this again",
        ));
    } else {
        replica.invite_limited(&name, &access)?
    };
    let row = || Row::new().with("name", &name).text("role", role).text("invitation", &invitation);
    context.out.emit(row, || &invitation)?;
    if context.out.is_terminal && !context.out.json {
        let command = if rekey { "rekey ADDRESS" } else { "clone ADDRESS DIR" };
        context
            .out
            .note(format_args!("keep this secret. Save it in a file, for `larch {command} --invite FILE`"));
    }
    Ok(())
}

#[derive(Args, Default, PartialEq)]
pub struct Members {
    /// On a restored depot: confirm that the list shows every stolen replica as revoked. The depot then
    /// serves its peers again
    #[arg(long)]
    confirm: bool,
    /// On a depot: treat the purges and policies that `status` names as a thief's. First repeat any that were
    /// yours
    #[arg(long)]
    dismiss: bool,
}

pub fn members(context: &mut Context, Members { confirm, dismiss }: Members) -> Result<()> {
    let replica = context.replica()?;
    if dismiss {
        replica.dismiss_doubted_words()?;
    }
    if confirm {
        replica.confirm_members()?;
    }
    let members = replica.members()?;
    let width = members.iter().map(|member| member.name.len()).max().unwrap_or(0);
    let last_seen = replica.last_seen()?;
    replica
        .depots_out_of_touch()?
        .iter()
        .for_each(|it| context.out.note(super::status::out_of_touch_line(it)));
    for Member { name, role, key, expires, revoked } in members {
        let seen = last_seen.get(&name).filter(|_| !revoked);
        let row = || {
            let row = Row::new().with("name", &name).text("role", role).with("key", &key);
            row.with("expires", expires).with("revoked", revoked).with("last_seen", seen)
        };
        let standing = if revoked { "revoked".into() } else { format!("until {}", show::time(expires)) };
        let standing =
            seen.iter().fold(standing, |text, &&time| format!("{text}  last seen {}", show::time(time)));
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
    let replica = context.replica()?;
    let before = replica.members()?;
    replica.revoke(&member)?;
    let out = Vec::from_iter(replica.members()?.into_iter().filter(|it| it.revoked && !before.contains(it)));
    let keys = Vec::from_iter(out.iter().map(|it| &it.key));
    let kept = replica.admitted_through(&member)?;
    let is_known = before.iter().any(|it| it.name == member || it.key.eq_ignore_ascii_case(member.trim()));
    let text = || {
        if !is_known {
            return format!(
                "Cancelled the invitations for {member}. This depot knows no member of that name"
            );
        }
        let line =
            |start, it: &Member| format!("\n{start}: the {} {} with the key {}", it.role, it.name, it.key);
        let lines = out
            .iter()
            .map(|it| line("Now out", it))
            .chain(kept.iter().map(|it| line("Still in on its word", it)));
        let advice =
            "\nIf it was stolen, revoke by key any of those that you did not invite. The newest are last";
        let lines = String::from_iter(lines) + if kept.is_empty() { "" } else { advice };
        format!("Revoked {member}. The other replicas learn of it as they sync{lines}")
    };
    if replica.history_to_come()?.is_some() && out.iter().any(|it| it.role == larchdb::Role::Depot) {
        context.out.note(format_args!(
            "this depot has history to come, and takes none from a revoked one. Unless another has it all, keep the disk and the backups of {member}: `larch recover` can let it back in"
        ));
    }
    let kept_keys = Vec::from_iter(kept.iter().map(|it| &it.key));
    context.out.emit(
        || Row::new().with("revoked", &member).with("keys", &keys).with("kept_keys", &kept_keys),
        text,
    )?;
    if out.iter().any(|it| it.role == Role::Depot) {
        match super::attachments::left_exposed(&replica) {
            Ok(lines) => lines.iter().for_each(|line| context.out.note(line)),
            Err(error) => {
                context.out.note(format_args!("the attachments that it kept could not be counted: {error}"))
            }
        }
    }
    Ok(())
}

#[derive(Args)]
pub struct Rekey {
    /// The host:port of the depot that made the invitation. A depot in good standing needs none
    #[arg(value_parser = crate::options::address, requires = "invite")]
    address: Option<String>,
    /// The file that `larch invite NAME --rekey` printed, or - for standard input
    #[arg(long, value_name = "FILE", requires = "address")]
    invite: Option<PathBuf>,
}

pub fn rekey(context: &mut Context, Rekey { address, invite }: Rekey) -> Result<()> {
    let replica = context.replica()?;
    let replica = match address.zip(invite) {
        Some((address, invite)) => {
            let invitation = read_secret(&invite, "invitation")?;
            progress::busy("Replacing the key", || replica.rekey_from(&address, &invitation))?
        }
        None => replica.rekey()?,
    };
    let text = || format!("{} has a new key, and its old one is retired. Make a new backup", replica.name());
    context.out.emit(|| show::replica_row(&replica), text)
}
