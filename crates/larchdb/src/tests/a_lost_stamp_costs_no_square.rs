//! Looking for a bare stamp in another crew's past costs in step with its commits.

use larch_tree::Edit;

use super::support::*;
use crate::bundle::Scope;
use crate::{ErrorKind, work};

#[test]
fn a_stamp_that_is_not_there_expires_in_step_with_the_commits() {
    let [few, many] = [40, 400].map(|commits| {
        let fleet = Fleet::with_keys(1);
        let van = fleet.van("van-1");
        (0..commits).for_each(|number| _ = commit_edit(&home(&van), Edit::put(key(number), "surveyed")));
        // A link would merge them in however many steps, and each step's mainline is searched.
        let (depot, mut bundle) =
            (fleet.depot.back_up_anywhere(fleet.dir.path().join("idle")).unwrap(), Vec::new());
        van.write_bundle(&Scope::Commits, &mut bundle).unwrap();
        depot.apply_bundle(&bundle[..]).unwrap();
        let stamp = home(&van).put("unsent", "1").unwrap().stamp().to_string();
        let look = || depot.watch_since("crew/van-1", &stamp).err().map(|error| error.kind());
        work::of(|| assert_eq!(look(), Some(ErrorKind::Expired)))
    });
    // The newest commits are rebuilt, and their mean history grows 16 times.
    assert!(few > 0 && many < 25 * few, "{few} grew to {many}");
}
