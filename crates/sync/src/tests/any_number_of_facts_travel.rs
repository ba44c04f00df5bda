//! What members have signed over a fleet's life may be more than one message holds.

use super::support::{Fleet, home, main_of, text};
use crate::bundle::Scope;

#[test]
fn joining_syncing_and_bundles_work_after_more_adoptions_than_a_message_holds() {
    let fleet = Fleet::with_keys(1);
    let (rekeyed, absent) = (fleet.van("rekeyed"), fleet.van("absent"));
    let commits = (0..larch_net::MAX_MESSAGE / 32).map(|n| *blake3::hash(&n.to_le_bytes()).as_bytes());
    let identity = rekeyed.identity(&rekeyed.session().unwrap()).unwrap();
    fleet.depot.learn(identity.adopt(&Vec::from_iter(commits))).unwrap();

    home(&absent).put("by link", "work").unwrap();
    fleet.sync(&absent);
    let new = fleet.van("new");
    let facts = |replica: &crate::Replica| replica.roster(&replica.session().unwrap()).unwrap().fact_count();
    // The depot also has the three vans' admissions.
    assert_eq!([facts(&absent), facts(&new)], [facts(&fleet.depot) - 3; 2]);

    home(&new).put("by bundle", "work").unwrap();
    let mut bundle = Vec::new();
    new.write_bundle(&Scope::Commits, &mut bundle).unwrap();
    assert!(bundle.len() < 1 << 20);
    fleet.depot.apply_bundle(&bundle[..]).unwrap();
    assert!(["by link", "by bundle"].iter().all(|key| text(&main_of(&fleet.depot), key).is_some()));
}
