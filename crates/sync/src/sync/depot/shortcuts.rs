//! Joining runs of small steps into larger ones, for vans that come later.
//!
//! Each step costs a signature, several syncs of the disk and the codec's learning, and rewrites the inner nodes
//! above its edits. Runs end where the count of commits passes a multiple of 4, 16, 64 and so on. So vans that start
//! from different mainlines soon share the same steps, and depots join the same runs.

use std::ops::Range;

use larch_core::replica::LARGEST_STEP;
use larch_records::limits::limits;
use tokio::time::sleep;

use crate::Result;
use crate::exchange::step::Step;
use crate::sync::depot::Depot;
use crate::sync::depot::pacing::LOOK_AT_VANS_EVERY;

const FAN_IN: u64 = 4;
const SHORTEST_RUN: usize = 3;
/// About one block, in bytes. A larger step saves few bytes by joining.
const SMALL_STEP: u64 = 300_000;
const MOST_REMEMBERED: usize = 1024;

/// The newest steps to the head, each with the number of commits that it starts from.
type Chain = Vec<(u64, Step)>;

impl Depot {
    pub(super) async fn until_vans_are_served(&self) {
        while self.are_vans_busy() {
            sleep(LOOK_AT_VANS_EVERY).await;
        }
    }

    pub(in crate::sync) async fn keep_adding_shortcuts(&self) -> Result<()> {
        let view = self.view();
        let (mut chain, mut at, mut start_commits) = (Chain::new(), view.mainline, view.commits);
        loop {
            let head = self
                .until(None, |view| {
                    view.head.filter(|it| it.claim.commits >= start_commits && it.claim.to != at)
                })
                .await;
            let steps =
                self.work(move |node| node.chain(&node.replica.session()?, at, head.claim.to)).await?;
            match steps {
                Some(steps) => chain.extend(
                    steps
                        .into_iter()
                        .map(|step| (std::mem::replace(&mut start_commits, step.claim.commits), step)),
                ),
                None => chain.clear(),
            }
            (at, start_commits) = (head.claim.to, head.claim.commits);
            chain.drain(..chain.len().saturating_sub(MOST_REMEMBERED));
            while let Some(run) = joinable(&chain, self.view().keys) {
                // Vans that are linked now have the small steps, and need the depot's cores for the next ones.
                self.until_vans_are_served().await;
                self.until_merging_keeps_up().await;
                let steps = chain[run.clone()].iter().map(|(_, step)| *step).collect::<Vec<_>>();
                match self.write(move |node| node.join_steps(&steps)).await? {
                    Some(joined) => {
                        joined.claim.parcel.inspect(|parcel| self.swarm.tell_of(*parcel));
                        chain.splice(run.clone(), [(chain[run.start].0, joined)]);
                    }
                    None => drop(chain.drain(..run.end)),
                }
            }
        }
    }
}

/// The narrowest finished run that is worth joining, in a store of so many keys.
fn joinable(chain: &Chain, keys: u64) -> Option<Range<usize>> {
    let commits = chain.last()?.1.claim.commits;
    let widths = std::iter::successors(Some(FAN_IN), |width| width.checked_mul(FAN_IN));
    widths.take_while(|width| *width <= commits).find_map(|width| {
        let mut end = 0;
        chain.chunk_by(|left, right| left.0 / width == right.0 / width).find_map(|run| {
            end += run.len();
            let edits = run.iter().map(|(_, step)| step.claim.edits).fold(0, u64::saturating_add);
            let is_small = |(_, step): &(u64, Step)| {
                step.claim.parcel.is_some_and(|it| {
                    it.bytes <= SMALL_STEP || step.claim.edits < keys / limits().keys_per_parent
                })
            };
            let is_worthwhile =
                run.len() >= SHORTEST_RUN && edits <= LARGEST_STEP && run.iter().all(is_small);
            (is_worthwhile && run[0].0 / width < commits / width).then(|| end - run.len()..end)
        })
    })
}

#[cfg(test)]
mod tests {
    use larch_history::Mainline;

    use super::*;
    use crate::Replica;
    use crate::exchange::step::Claim;

    /// The edits in each step that is left for the last van, when 800 have come one by one.
    fn steps_of_a_day(keys: u64) -> Vec<u64> {
        let dir = tempfile::tempdir().unwrap();
        let depot = Replica::init(dir.path().join("depot"), "depot").unwrap();
        let (depot, id) = (depot.identity(&depot.session().unwrap()).unwrap(), Mainline::default().id());
        let step = |start: u64, commits: u64| {
            let edits = 10_000 * (commits - start);
            let parcel = Some(larch_transfer::Parcel { id: id.0, bytes: 17 * edits });
            (start, Step::sign(Claim { from: id, to: id, commits, edits, parcel }, &depot))
        };
        let mut chain = Chain::new();
        for start in 0..800 {
            chain.push(step(start, start + 1));
            while let Some(run) = joinable(&chain, keys) {
                let joined = step(chain[run.start].0, chain[run.end - 1].1.claim.commits);
                chain.splice(run, [joined]);
            }
        }
        chain.iter().map(|(_, step)| step.claim.edits).collect()
    }

    #[test]
    fn steps_are_joined_until_their_edits_share_parents() {
        assert_eq!(steps_of_a_day(2_000_000_000), [2_560_000, 2_560_000, 2_560_000, 160_000, 160_000]);
        assert_eq!(steps_of_a_day(20_000_000), [40_000; 200]);
    }
}
