//! Working copies, for a device that has no replica.

use hyper::header::HeaderName;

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
    send(spool, &done.from, Row::new().with("checked_out", done.keys).with("left_out", done.left_out_count))
}

pub fn checkin(call: &mut Call) -> Outcome {
    let options = CheckinOptions { force: call.query.flag("force"), dry_run: call.query.flag("dry_run") };
    let branch = call.branch()?;
    let spool = Spool::of(&mut call.upload, branch.replica.dir()).map_err(larch_formats::Error::Io)?;
    let done = working_copy::checkin(&branch, &spool.path, options, || Ok(()))?;
    send(spool, &done.saved, done.row())
}

fn send(file: Spool, version: &Snapshot, counts: Row) -> Outcome {
    let (length, pieces) = file.into_pieces().map_err(Error::from)?;
    let mut reply = reply::sized(reply::whole(GEOPACKAGE, ""), length, pieces);
    reply::name_version(reply.headers_mut(), version);
    reply::set(
        reply.headers_mut(),
        HeaderName::from_static("larch-counts"),
        String::from_utf8_lossy(&counts.finish()),
    );
    Ok(reply)
}
