//! A withdrawal that a doubted put-back would hide.
//!
//! A put-back only uncovers an earlier write, so withdrawing that write uncovers another. Once the put-back is doubted
//! it is a write of its own, and the withdrawal would change nothing. Under rule 14 the value that it showed is a side.

use super::{Act, Kind};
use crate::saves::CarriesSaves;
use crate::{Result, Sight, State};

/// Has each such act join its value to the `state` that `acts` make without that. False if there is none.
pub fn join_hidden_withdrawals(sight: &Sight, acts: &mut [Act], state: &State) -> Result<bool> {
    let stands = |act: &&Act| act.was_put_back && act.new.values().all(|it| state.holds(it));
    let put_backs = Vec::from_iter(acts.iter().filter(stands).map(|it| (it.id, it.new.clone())));
    let mut has_joined = false;
    for (put_back, shown) in put_backs {
        for act in acts.iter_mut().filter(|it| it.kind == Kind::Withdraw && it.old != it.new) {
            if act.old.reads_like(&shown)
                && !act.new.values().all(|it| state.holds(it))
                && sight.commit(act.id)?.commit.rules.has::<CarriesSaves>()
                && sight.saw(act.id, put_back)?
            {
                (act.kind, has_joined) = (Kind::Join, true);
            }
        }
    }
    Ok(has_joined)
}
