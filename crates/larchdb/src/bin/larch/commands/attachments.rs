//! Files that stay out of the tree: `attach` and `attachment`.

use std::ffi::OsString;
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context as _, Result};
use clap::Args;
use indicatif::DecimalBytes;
use itertools::Itertools;
use larchdb::rows::{attachment_row, fetched_row};
use larchdb::sync::FetchedAttachments;
use larchdb::{
    AttachmentCount, AttachmentStatus, Bytes, ErrorKind, KeyRange, MAX_ATTACHMENT, Reference, Replica, Role,
    Snapshot,
};

use super::files::{is_standard_output, write_whole};
use crate::context::Context;
use crate::exit::{failure, invalid};
use crate::named::Named;
use crate::options::{Expect, Key, Revision, Settles, Spelling, open};
use crate::output::{OneLine, Row, progress, show};

#[derive(Args)]
pub struct Attach {
    #[command(flatten)]
    key: Key,
    /// The file, or - for standard input. It may have up to 16 GiB
    file: PathBuf,
    #[command(flatten)]
    settles: Settles,
    #[command(flatten)]
    expect: Expect,
}

pub fn attach(context: &mut Context, Attach { key, file, settles, expect }: Attach) -> Result<()> {
    let (branch, key, (source, length)) = (settles.on(context.branch(&expect)?), key.bytes()?, open(&file)?);
    if length > Some(MAX_ATTACHMENT) {
        return Err(larchdb::Error::from(larch_attachments::Error::TooLarge).into());
    }
    let template = if length.is_some() { progress::BYTES } else { progress::BYTES_SO_FAR };
    let source = progress::bar("Attaching", template, length.unwrap_or(0)).wrap_read(source);
    let (reference, saved) = branch.attach(&key, source)?;
    let row = || show::version_row(attachment_row(&key, &reference).with("branch", branch.name()), &saved);
    context.out.emit(row, || saved.root())
}

#[derive(Args)]
pub struct Attachment {
    /// The key that it is attached to. Put -- before one that starts with a dash
    #[arg(allow_negative_numbers = true, required_unless_present = "prefix", conflicts_with = "prefix")]
    key: Option<OsString>,
    #[command(flatten)]
    revision: Revision,
    /// Write it to this file [default: standard output]
    #[arg(short, long, value_name = "FILE", conflicts_with_all = ["fetch", "purge"])]
    output: Option<PathBuf>,
    /// If it is not here, ask the replica at this host:port [default: the links of `serve`, or else the known depots]
    #[arg(long, value_name = "ADDRESS", value_parser = crate::options::address, conflicts_with = "purge")]
    from: Option<String>,
    /// Only bring it into the cache, to read where there is no link
    #[arg(long)]
    fetch: bool,
    /// With --fetch: every attachment whose key starts with this
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true, requires = "fetch")]
    prefix: Option<OsString>,
    /// On a depot: destroy its bytes on every replica, for good. The reference stays
    #[arg(long, conflicts_with = "fetch")]
    purge: bool,
    #[command(flatten)]
    spelling: Spelling,
}

pub fn attachment(context: &mut Context, it: Attachment) -> Result<()> {
    let (replica, from) = (context.replica()?, it.from.as_deref());
    let Some(key) = &it.key else {
        let range = KeyRange::prefix(&it.spelling.bytes(it.prefix.as_deref().unwrap_or_default())?);
        let snapshot = context.snapshot_of(&it.revision, range.clone())?;
        let found = progress::busy("Looking", || snapshot.attachments(range))?;
        drop(snapshot);
        return print_fetched(context, fetch(&replica, &Vec::from_iter(found.iter().map(|it| it.1)), from)?);
    };
    let key = it.spelling.bytes(key)?;
    let reference = choose(context, &it, &key)?;
    if it.purge {
        replica.attachments().purge(&reference)?;
        let text = || format!("Purged {}. Each other replica drops it at its next sync", reference.id);
        return context.out.emit(|| attachment_row(&key, &reference).with("purged", true), text);
    }
    if it.fetch {
        return print_fetched(context, fetch(&replica, &[reference], from)?);
    }
    let copy = |out: &mut dyn Write| -> Result<()> {
        let reader = with_a_bar(|progress| replica.attachments().open_observed(&reference, from, progress))?;
        let mut reader = progress::bar("Writing", progress::BYTES, reference.bytes).wrap_read(reader);
        io::copy(&mut reader, out).map_err(|error| match error.downcast::<larchdb::Error>() {
            Ok(error) => anyhow::Error::from(error),
            Err(error) => error.into(),
        })?;
        Ok(out.flush()?)
    };
    let Some(path) = it.output.filter(|path| !is_standard_output(path)) else {
        return copy(context.out.raw());
    };
    let write =
        || write_whole(&path, |file| copy(&mut BufWriter::with_capacity(1 << 20, Named::new(file, &path))));
    let is_damage =
        |error: &anyhow::Error| error.downcast_ref().map(larchdb::Error::kind) == Some(ErrorKind::Damaged);
    // A damaged file has been set aside, so the second try mends it from a peer.
    let written = write().or_else(|error| {
        if is_damage(&error) && path.metadata().map_or(true, |it| it.is_file()) {
            write()
        } else {
            Err(error)
        }
    });
    match written {
        Err(error) if error.is::<io::Error>() => {
            Err(error).with_context(|| format!("cannot write {}", path.display()))
        }
        written => written,
    }?;
    let text = || format!("Wrote {} to {}", DecimalBytes(reference.bytes), path.display());
    context.out.emit(|| attachment_row(&key, &reference), text)
}

/// The attachment that the command names.
fn choose(context: &mut Context, it: &Attachment, key: &[u8]) -> Result<Reference> {
    let replica = context.replica()?;
    if let Some(reference) = it.revision.revision.as_ref().and_then(|it| Reference::parse(it.as_bytes())) {
        let attachments = replica.attachments();
        let is_known = attachments.is_purged(&reference)?
            || attachments.attached_to(key)?.contains(&reference)
            || replica.snapshot("main")?.attachments_ever(key)?.iter().any(|(_, it)| *it == reference);
        if !is_known {
            let message = format!("no file here was attached to \"{}\" with that reference", OneLine(key));
            return Err(failure(ErrorKind::NotFound, message));
        }
        return Ok(reference);
    }
    let snapshot = context.snapshot_of(&it.revision, (key..=key).into())?;
    let present = snapshot.attachment(key)?;
    if present.is_some() && snapshot.stored_conflict(key)?.is_some() {
        if it.purge {
            return Err(invalid(
                "this key is in conflict; name a revision in which it has just the side to purge",
            ));
        }
        context.out.note(
            "this key is in conflict, and this is its provisional side. Settle it with `larch resolve`",
        );
    }
    if it.purge && it.revision.revision.is_none() && replica.role() == Role::Depot {
        require_no_other(&replica, &snapshot, key, present)?;
    }
    let message = format!("{} has no key \"{}\"", context.revision_name(&it.revision)?, OneLine(key));
    present.ok_or_else(|| failure(ErrorKind::NotFound, message))
}

/// The photo that must go may have been replaced by a harmless one, and a purge cannot be undone.
fn require_no_other(
    replica: &Replica,
    version: &Snapshot,
    key: &[u8],
    present: Option<Reference>,
) -> Result<()> {
    // One that was replaced or undone before a commit is in no revision, and that commit would name another.
    let committed = version.attachments_ever(key)?.into_iter().map(|(commit, it)| {
        let commit = commit.to_string();
        let shown = replica.snapshot_of(&commit, (key..=key).into()).and_then(|then| then.attachment(key));
        (if shown.is_ok_and(|shown| shown == Some(it)) { commit } else { it.to_string() }, it)
    });
    let here = replica.attachments().attached_to(key)?.into_iter().map(|it| (it.to_string(), it));
    let mut lines = String::new();
    for (name, it) in committed.chain(here).unique_by(|it| it.1.id) {
        if present.is_none_or(|present| present.id != it.id) && !replica.attachments().is_purged(&it)? {
            let is_same = present.is_some_and(|present| present.hash == it.hash);
            let same = if is_same { ", the same bytes as the present one" } else { "" };
            lines += &format!("\n  {name}: {}{same}", DecimalBytes(it.bytes));
        }
    }
    match lines.is_empty() {
        true => Ok(()),
        false => Err(invalid(format!(
            "this key has had other attachments. Name each that must go, as in `larch attachment KEY REVISION \
            --purge`. The branch's name gives the present one, and these commits or references give the others:{lines}"
        ))),
    }
}

pub fn depots_in_fleet(depot: &Replica) -> Result<usize> {
    Ok(depot.members()?.iter().filter(|it| it.role == Role::Depot && !it.revoked).count())
}

/// Names keys of mainline whose attachments this depot lacks, and so does any peer that it `has_asked`.
pub fn absent_line(
    depot: &Replica,
    absent: &[(Bytes, Reference)],
    has_asked: bool,
) -> Result<Option<String>> {
    const NAMED: usize = 10;
    if absent.is_empty() {
        return Ok(None);
    }
    let has_partner = depots_in_fleet(depot)? > 1;
    let count = show::count(absent.len() as u64, "attachment");
    let keys = Vec::from_iter(absent.iter().take(NAMED).map(|it| OneLine(&it.0).to_string())).join(", ");
    let more = if absent.len() > NAMED { ", and others that `larch verify --json` lists" } else { "" };
    Ok(Some(match has_partner && !has_asked {
        true => format!(
            "this depot does not keep {count} of mainline. `larch verify --repair-from ADDRESS` asks whether the other depots do"
        ),
        false => format!(
            "no depot in reach has the bytes of {count}, lost unless a van has yet to deliver: {keys}{more}"
        ),
    }))
}

/// What the revocation of another depot has left with one copy, or none.
pub fn left_exposed(depot: &Replica) -> Result<Vec<String>> {
    let attachments = depot.attachments();
    attachments.place_again()?;
    let status = attachments.status()?;
    let is_alone = depots_in_fleet(depot)? == 1;
    let single = if is_alone { status.kept } else { status.on_one_depot };
    let single = (single.count > 0).then(|| format!("this depot now has the only copy of {}", some(single)));
    Ok(single.into_iter().chain(absent_line(depot, &attachments.not_kept_here()?, false)?).collect())
}

fn fetch(replica: &Replica, references: &[Reference], from: Option<&str>) -> Result<FetchedAttachments> {
    with_a_bar(|progress| replica.attachments().fetch_observed(references, from, progress))
}

fn with_a_bar<T>(fetch: impl FnOnce(&(dyn Fn(u64, u64) + Sync)) -> larchdb::Result<T>) -> Result<T> {
    let bar = progress::bar("Fetching", progress::BYTES, 0);
    Ok(fetch(&|done, total| {
        bar.set_length(total);
        bar.set_position(done);
    })?)
}

fn print_fetched(context: &mut Context, done: FetchedAttachments) -> Result<()> {
    let purged = if done.purged > 0 { format!(", and {} purged", done.purged) } else { String::new() };
    let text = || format!("Fetched {}; {} here already{purged}", some(done.fetched), done.here.count);
    context.out.emit(|| fetched_row(Row::new(), &done), text)
}

fn some(AttachmentCount { count, bytes }: AttachmentCount) -> String {
    format!("{} ({})", show::count(count, "attachment"), DecimalBytes(bytes))
}

/// What keeps a van from being switched off.
pub fn undelivered_line(status: &AttachmentStatus) -> Option<String> {
    let why = status.obstacle.as_ref().map(|why| format!("; the last try failed: {why}")).unwrap_or_default();
    (status.undelivered.count > 0).then(|| format!("Not yet at a depot: {}{why}", some(status.undelivered)))
}

pub fn status_lines(status: &AttachmentStatus) -> Vec<String> {
    let counts = [
        (status.carried, "Carried for other crews"),
        (status.on_one_depot, "On one depot, and kept here until a second has them"),
        (status.kept, "Kept here"),
        (status.cached, "In the cache"),
    ];
    let mut lines = Vec::from_iter(undelivered_line(status));
    let obstacle = status.obstacle.as_ref().filter(|_| lines.is_empty());
    lines.extend(
        counts.iter().filter(|it| it.0.count > 0).map(|(count, place)| format!("{place}: {}", some(*count))),
    );
    lines.extend(obstacle.map(|why| format!("The last try to pass attachments on failed: {why}")));
    lines.extend(status.is_volume_away.then(|| {
        "The volume of attachments is away. No file is stored or read, and purged files stay, until it is mounted".into()
    }));
    lines.extend((status.damaged > 0).then(|| {
        format!(
            "Damaged or missing: {}; `serve` mends such from a peer",
            show::count(status.damaged, "attachment")
        )
    }));
    lines
}
