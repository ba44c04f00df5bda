//! Working copies, for a device that has no replica.

use hyper::header::HeaderName;
use itertools::Itertools;

use crate::files::geopackage::Spool;
use crate::files::{CheckinOptions, Extent, working_copy};
use crate::http::call::Call;
use crate::http::problem::{Outcome, Problem};
use crate::http::reply::{self, GEOPACKAGE};
use crate::rows::Row;
use crate::{Error, Snapshot};

pub fn checkout(call: &mut Call) -> Outcome {
    let (query, branch) = (&call.query, call.replica().branch(call.branch_name())?);
    let bbox = query.text("bbox").map(str::parse).transpose().map_err(Problem::invalid)?;
    let extent = Extent { range: query.range(), bbox, key: query.parsed("key") };
    let spool = Spool::new(call.replica().dir()).map_err(Error::from)?;
    let done = working_copy::fill(&branch, (&spool.path, query.text("name")), &extent, |_| ())?;
    send(
        spool,
        &done.from,
        Row::new().with("checked_out", done.keys).with("left_out", done.left_out_count),
        &done.notes,
    )
}

pub fn checkin(call: &mut Call) -> Outcome {
    let options = CheckinOptions { force: call.query.flag("force"), dry_run: call.query.flag("dry_run") };
    let branch = call.branch()?;
    let spool = Spool::of(&mut call.upload, branch.replica.dir())?;
    let done = working_copy::checkin(&branch, &spool.path, options, || Ok(()))?;
    send(spool, &done.saved, done.row(), &done.notes)
}

fn send(file: Spool, version: &Snapshot, counts: Row, notes: &[String]) -> Outcome {
    let (length, pieces) = file.into_pieces().map_err(Error::from)?;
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
    Ok(reply)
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
