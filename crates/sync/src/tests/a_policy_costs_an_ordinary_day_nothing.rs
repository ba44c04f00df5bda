//! A depot judges an ordinary day from its running totals, and reads no more of history than with no policy.

use larch_records::work;
use larch_tree::Edit;

use super::support::*;
use crate::ReviewPolicy;
use crate::bundle::Scope;

#[test]
fn the_default_policy_holds_no_ordinary_day_and_reads_no_more_history() {
    let [off, default] = [ReviewPolicy::OFF, ReviewPolicy::default()].map(|policy| {
        let fleet = Fleet::with_keys(20_000);
        fleet.depot.review().set_policy(policy).unwrap();
        let van = fleet.van("van");
        let Fleet { depot, served, dir: _dir } = fleet;
        drop(served);
        // A crew's 10,000 edits, of which 8% delete, come in ten deliveries of ten commits.
        let steps = (0..100).map(|commit| {
            let edit =
                |it: usize| if it % 100 < 8 { Edit::delete(key(it)) } else { Edit::put(key(it), "surveyed") };
            home(&van).save((100 * commit..100 * (commit + 1)).map(edit)).unwrap();
            home(&van).commit("").unwrap();
            if commit % 10 < 9 {
                return 0;
            }
            let bundle = members::bundle(&van, Scope::Commits);
            work::with_commits_listed(|| _ = depot.apply_bundle(&bundle[..]).unwrap())
        });
        let steps: u64 = steps.sum();
        assert_eq!(depot.status().unwrap().mainline.len(), 19_200);
        steps
    });
    assert!(off > 0 && default <= off, "{off} steps became {default}");
}
