//! Which check-ins a branch has saved. One that is cut short cannot tell its file, so the next one asks here.

use std::collections::VecDeque;

use larch_geopackage::Token;
use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::tables::{CHECKINS, plain_record};

const MOST_KEPT: usize = 1000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Receipts(VecDeque<Token>);
plain_record!(Receipts);

impl Receipts {
    pub fn of(session: &Session, branch: &str) -> Result<Receipts> {
        Ok(CHECKINS.get(session, &branch.into())?.unwrap_or_default())
    }

    pub fn has(&self, token: Token) -> bool {
        self.0.contains(&token)
    }

    pub fn add(session: &Session, batch: &mut Batch, branch: &str, token: Token) -> Result<()> {
        let mut receipts = Receipts::of(session, branch)?;
        receipts.0.push_front(token);
        receipts.0.truncate(MOST_KEPT);
        CHECKINS.set(batch, &branch.into(), &receipts);
        Ok(())
    }
}
