//! Finding a bare stamp of another crew's branch, or finding that it is lost, costs no more than one rebuild.

use larch_records::work;
use larch_tree::Edit;

use super::support::*;
use crate::bundle::Scope;
use crate::{ErrorKind, Replica};

fn by_bundle(from: &Replica, to: &Replica) {
    let mut bundle = Vec::new();
    from.write_bundle(&Scope::Commits, &mut bundle).unwrap();
    to.apply_bundle(&bundle[..]).unwrap();
}

#[test]
fn a_stamp_that_is_not_there_expires_at_once_however_the_commits_came() {
    // A link merges them in however many steps it likes, and a bundle in one.
    for (is_by_link, deliveries) in [(true, 1), (true, 10), (false, 1), (false, 10)] {
        let fleet = Fleet::with_keys(1);
        let van = fleet.van("van-1");
        for number in 1..=400 {
            commit_edit(&home(&van), Edit::put(key(number), "surveyed"));
            if number % (400 / deliveries) == 0 {
                if is_by_link { _ = fleet.sync(&van) } else { by_bundle(&van, &fleet.depot) }
            }
        }
        let stamp = home(&van).put("unsent", "1").unwrap().stamp().to_string();
        let look = || fleet.depot.watch_since("crew/van-1", &stamp).err().map(|error| error.kind());
        assert_eq!(work::of(|| assert_eq!(look(), Some(ErrorKind::Expired))), 0);
    }
}

#[test]
fn the_oldest_stamp_resumes_in_step_with_the_commits() {
    let [few, many] = [40, 400].map(|commits| {
        let fleet = Fleet::with_keys(1);
        let (van, carrier) = (fleet.van("van-1"), fleet.van("van-2"));
        commit_edit(&home(&van), Edit::put("first", "surveyed"));
        by_bundle(&van, &carrier);
        let stamp = carrier.snapshot("crew/van-1").unwrap().stamp();
        (0..commits).for_each(|number| _ = commit_edit(&home(&van), Edit::put(key(number), "surveyed")));
        by_bundle(&van, &carrier);
        let resume = || carrier.watch_since("crew/van-1", &stamp.to_string()).unwrap().position().stamp();
        work::of(|| assert_eq!(resume(), stamp))
    });
    assert!(few > 0 && many < 12 * few, "{few} grew to {many}");
}
