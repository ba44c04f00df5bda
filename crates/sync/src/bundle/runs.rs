//! Small commits in a bundle, as [runs](crate::exchange::runs) among the large ones.
//!
//! An empty item comes before each run, where a large commit has its header. Values are whole, because by the time that
//! a file arrives any base may have been collected.

use std::io::{Read, Write};

use larch_history::HeldCommit;
use larch_records::encoding::{decode, encode};
use larch_store::Session;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::stream::{Reader, Writer};
use crate::exchange::runs::{Common, Run};
use crate::{Error, Replica, Result};

/// Takes the commits of the next run off the start of `left`, unless the first must go alone.
pub fn next_run<'a>(
    session: &Session,
    left: &mut &'a [HeldCommit],
) -> Result<Option<(Run, &'a [HeldCommit])>> {
    let run = Run::from_start_of(session, &Common::default(), left, usize::MAX)?;
    Ok(run.and_then(|run| left.split_off(..run.len()).map(|commits| (run, commits))))
}

impl<W: Write> Writer<W> {
    /// `more` is whatever else this kind of bundle says of those commits.
    pub fn run(&mut self, run: &Run, more: &impl Serialize) -> Result<()> {
        self.item(&[])?;
        self.item(&encode(&(run, more)))
    }
}

impl<R: Read> Reader<R> {
    /// The run that follows an empty item. Its commits have no ledgers yet.
    pub fn run<T: DeserializeOwned>(
        &mut self,
        replica: &Replica,
        session: &Session,
    ) -> Result<(Vec<HeldCommit>, T)> {
        let (run, more): (Run, T) = decode(&self.item()?)?;
        if run.len() == 0 {
            return Err(Error::Malformed("bundle: it has a run of no commits".into()));
        }
        let unpacked = run.unpack(session, &Common::default(), (replica.fleet(), replica.now()))?;
        Ok((unpacked.into_iter().map(|it| Ok(it?.held)).collect::<Result<_>>()?, more))
    }
}
