//! How a depot notices a rollback in the week after a restore.
//!
//! Peers are then still bringing the mainlines that the restore lost, and a step does not say when it was signed. So the
//! depot gives each peer a note of where it has been since, which the peer shows at its next call.

use larch_history::MainlineId;
use larch_records::encoding::encode;
use larch_store::{Batch, Session};
use larch_trust::{PublicKey, Signature};
use serde::{Deserialize, Serialize};

use crate::replica::copies::life;
use crate::replica::dates::arrivals::Order;
use crate::replica::{Lock, current};
use crate::tables::{KEEPSAKES, WENT_BACK, plain_record};
use crate::{Replica, Result};

plain_record!(Keepsake);

const SIGNED_AS: &str = "larch keepsake";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Visited {
    life: u32,
    /// When the depot had last found that it was restored.
    went_back: u64,
    mainline: MainlineId,
    commits: u64,
}

/// A depot's word to itself that it has had a mainline since its restore. Nobody else reads it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Keepsake(Visited, Signature);

impl Keepsake {
    /// `None` unless `replica` is a depot that was lately restored.
    pub fn of(replica: &Replica, session: &Session) -> Result<Option<Keepsake>> {
        let went_back = WENT_BACK.get(session, &())?.filter(|_| replica.duties().judges_members);
        let (Some(went_back), true) = (went_back, replica.is_catching_up(session, went_back)?) else {
            return Ok(None);
        };
        let mainline = current(session)?.mainline;
        let (mainline, commits) = (mainline.id(), mainline.ledger.len());
        // Otherwise it would take its own word for a sign.
        if !Order::read(session)?.may_have_had(session, mainline, commits)? {
            return Ok(None);
        }
        let visited = Visited { life: life(session)?, went_back, mainline, commits };
        Ok(Some(Keepsake(visited, replica.identity(session)?.sign(SIGNED_AS, &encode(&visited)))))
    }
}

impl Replica {
    #[doc(hidden)]
    pub fn keep_for(&self, depot: PublicKey, keepsake: Keepsake) -> Result<()> {
        let mut batch = Batch::default();
        KEEPSAKES.set(&mut batch, &depot.to_string(), &keepsake);
        Ok(self.session()?.commit(batch)?)
    }

    #[doc(hidden)]
    pub fn kept_for(&self, depot: PublicKey) -> Result<Option<Keepsake>> {
        KEEPSAKES.get(&self.session()?, &depot.to_string())
    }

    /// Looks whether this depot has lost a mainline that it had after the last restore that it knows of.
    #[doc(hidden)]
    pub fn notice_lost_keepsake(&self, Keepsake(visited, signature): Keepsake) -> Result<()> {
        let (_turn, mut batch) = (self.lock(Lock::Members)?, Batch::default());
        let (session, now) = (self.session()?, self.now());
        let known = WENT_BACK.get(&session, &())?;
        // A date in the future is from a wrong clock, and would count again at every call.
        let is_since = (known, life(&session)?) == (Some(visited.went_back), visited.life)
            || known < Some(visited.went_back) && visited.went_back <= now;
        let own = self.identity(&session)?.certificate;
        if !is_since
            || own.verify(SIGNED_AS, &encode(&visited), &signature).is_err()
            || Order::read(&session)?.may_have_had(&session, visited.mainline, visited.commits)?
        {
            return Ok(());
        }
        self.note_going_back(&session, &mut batch)?;
        // Other peers have keepsakes of the same date, which must not count too.
        if now == visited.went_back {
            WENT_BACK.set(&mut batch, &(), &(now + 1));
        }
        Ok(session.commit(batch)?)
    }
}
