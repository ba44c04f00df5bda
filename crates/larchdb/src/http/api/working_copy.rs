//! Working copies, for a device that has no replica.

use std::io::{self, BufReader, Read};

use hyper::header::HeaderName;
use itertools::Itertools;

use crate::files::geopackage::Spool;
use crate::files::{CheckinOptions, Extent, working_copy};
use crate::http::call::Call;
use crate::http::problem::{Outcome, Problem, Refusal};
use crate::http::reply::{self, GEOPACKAGE};
use crate::http::room::PIECE_BYTES;
use crate::http::spools::Claim;
use crate::http::turns::Turn;
use crate::rows::Row;
use crate::{Error, Snapshot};

pub fn checkout(call: &mut Call) -> Outcome {
    let (query, branch) = (&call.query, call.replica().branch(call.branch_name())?);
    let bbox = query.text("bbox").map(str::parse).transpose().map_err(Problem::invalid)?;
    let extent = Extent { range: query.range(), bbox, key: query.parsed("key") };
    let spool = Spool::new(call.replica().dir()).map_err(Error::from)?;
    let (claim, turn, refusal) = (call.seat.room.claim(), take_turn(call), Refusal::default());
    let seat = &call.seat;
    let check = || {
        seat.check_deserves(&turn)?;
        claim.grow_to(spool.path.metadata().map_err(Error::from)?.len(), &branch.replica)
    };
    check()?;
    let file = (&*spool.path, query.text("name"));
    let done = working_copy::fill(&branch, file, &extent, |_| refusal.note(check()));
    let done = refusal.or(done)?;
    check()?;
    send(
        (spool, claim),
        &done.from,
        Row::new().with("checked_out", done.keys).with("left_out", done.left_out_count),
        &done.notes,
    )
}

pub fn checkin(call: &mut Call) -> Outcome {
    let options = CheckinOptions { force: call.query.flag("force"), dry_run: call.query.flag("dry_run") };
    let branch = call.branch()?;
    let (claim, refusal, mut bytes) = (call.seat.room.claim(), Refusal::default(), 0);
    let count = |more| {
        bytes += more;
        refusal.note(claim.grow_to(bytes, &branch.replica))
    };
    let upload = BufReader::with_capacity(PIECE_BYTES, Counted(&mut call.upload, count));
    let spool = Spool::of(upload, branch.replica.dir());
    let (spool, _turn) = (refusal.or(spool)?, take_turn(call));
    let done = working_copy::save_and_refresh(
        &branch,
        (&spool.path, working_copy::Arrival::Uploaded),
        options,
        || Ok(()),
    )?;
    send((spool, claim), &done.saved, done.row(), &done.notes)
}

fn take_turn(call: &Call) -> Turn {
    call.shared.pool.block_on(call.shared.room.turn_at_a_copy())
}

/// A reader that tells how much each read gave.
struct Counted<R, F>(R, F);

impl<R: Read, F: FnMut(u64) -> io::Result<()>> Read for Counted<R, F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.0.read(buffer)?;
        (self.1)(length as u64).map(|()| length)
    }
}

fn send((file, claim): (Spool, Claim), version: &Snapshot, counts: Row, notes: &[String]) -> Outcome {
    let (length, pieces) = file.into_pieces().map_err(Error::from)?;
    claim.count(length);
    let mut reply = reply::sized(reply::whole(GEOPACKAGE, ""), length, pieces);
    reply::name_version(reply.headers_mut(), version);
    reply::set(
        reply.headers_mut(),
        HeaderName::from_static("larch-counts"),
        String::from_utf8_lossy(&counts.finish()),
    );
    if !notes.is_empty() {
        reply::set(reply.headers_mut(), HeaderName::from_static("larch-notes"), as_header(notes));
    }
    Ok(reply::keeping(claim, reply))
}

/// A JSON list in printable ASCII, short enough for a proxy's buffer.
fn as_header(notes: &[String]) -> String {
    const MOST_BYTES: usize = 2500;
    const MOST_NOTES: usize = 12;
    let escaped = |letter: char| match letter {
        ' '..='~' if !matches!(letter, '"' | '\\') => letter.to_string(),
        _ => letter.encode_utf16(&mut [0; 2]).iter().map(|unit| format!("\\u{unit:04x}")).join(""),
    };
    let shortened = |note: &String| {
        let mut text = String::new();
        for letter in note.chars() {
            if text.len() > MOST_BYTES / notes.len().min(MOST_NOTES) {
                return format!("\"{text}...\"");
            }
            text += &escaped(letter);
        }
        format!("\"{text}\"")
    };
    let rest = (notes.len() > MOST_NOTES).then(|| format!("\"and {} more\"", notes.len() - MOST_NOTES));
    format!("[{}]", notes.iter().take(MOST_NOTES).map(shortened).chain(rest).join(","))
}
