//! A van forgets when it took its older commits, which would cost it twice as much as its ledger does.
//!
//! Its log then lists them by height. A small fleet's vans forget nothing.

use larch_history::Ledger;
use larch_records::limits::limits;
use larch_store::{Batch, Session};
use larch_tree::Tree;
use serde::{Deserialize, Serialize};

use super::arrivals::Order;
use crate::Result;
use crate::replica::{Lock, Replica, current, days};
use crate::tables::{ARRIVALS, NEXT_FORGOTTEN, ORDER, ORDERS_ASIDE, Stored, UNDATED_UNTIL};

const DAYS_REMEMBERED: u32 = 7;

/// An arrival whose commits, and all before them, lose their places once it is old enough.
#[derive(Clone, Serialize, Deserialize)]
pub struct Milestone {
    arrival: u64,
    time: u64,
    #[serde(skip)]
    ledger: Ledger,
}

impl Stored for Milestone {
    fn trees(&mut self) -> Vec<&mut Tree> {
        vec![&mut self.ledger.0]
    }
}

impl Milestone {
    /// The newest, if enough commits have places.
    fn if_due(session: &Session, order: &Order) -> Result<Option<Milestone>> {
        let (arrival, ledger) = (order.arrivals(), current(session)?.mainline.ledger);
        let last = ARRIVALS.get(session, &arrival)?.filter(|_| order.placed() >= limits().placed_commits);
        Ok(last.map(|it| Milestone { arrival, time: it.time, ledger }))
    }
}

/// Mainline may move between the rounds of this.
pub(in crate::replica) fn forget_old_places(van: &Replica) -> Result<()> {
    loop {
        let _turn = van.lock(Lock::Mainline)?;
        let (session, mut batch) = (van.session()?, Batch::default());
        // An order that is set aside needs every later place to be continued.
        if ORDERS_ASIDE.all(&session).next().is_some() {
            return Ok(());
        }
        let order = Order::read(&session)?;
        let Some(next) = NEXT_FORGOTTEN.get(&session, &())? else {
            let Some(newest) = Milestone::if_due(&session, &order)? else { return Ok(()) };
            NEXT_FORGOTTEN.set(&mut batch, &(), &newest);
            return Ok(session.commit(batch)?);
        };
        if !van.calendar(&session)?.older_than(days(DAYS_REMEMBERED)).contains(&next.time) {
            return Ok(());
        }
        let rest = order.without_oldest(&session, next.arrival, next.ledger)?;
        if rest.taken_by(&session, 0..=next.arrival).next().is_none() {
            NEXT_FORGOTTEN.remove(&mut batch, &());
        }
        ORDER.set(&mut batch, &(), &rest);
        UNDATED_UNTIL.set(&mut batch, &(), &next.time);
        session.commit(batch)?;
    }
}

/// For a new van. The commits that it was cloned with came all at once, so their places say nothing.
pub fn forget_all_places(session: &Session, batch: &mut Batch) -> Result<()> {
    let order = Order::read(session)?;
    if let Some(Milestone { time, ledger, .. }) = Milestone::if_due(session, &order)? {
        ORDER.set(batch, &(), &order.restarted_after(ledger));
        UNDATED_UNTIL.set(batch, &(), &time);
    }
    Ok(())
}
