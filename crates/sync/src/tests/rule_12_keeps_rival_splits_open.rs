//! Larch 0.2 resolves a lineage like any key, and leaves the pieces of every side.

use itertools::Itertools;
use larch_history::Rules;
use larch_history::superseded::lineage_key;

use super::rogue::forge;
use super::support::*;
use crate::bundle::Scope;
use crate::{Choice, KeyRange, Land, Replica, State};

fn send_without_rules(fleet: &Fleet, van: &Replica) {
    forge(van, |_, held| {
        held.commit.rules = Rules::default();
        Ok(())
    });
    let mut bundle = Vec::new();
    van.write_bundle(&Scope::Commits, &mut bundle).unwrap();
    fleet.depot.apply_bundle(&bundle[..]).unwrap();
}

#[test]
fn a_resolution_by_0_2_counts_only_against_splits_from_before_the_rule() {
    for has_rule in [true, false] {
        let fleet = Fleet::with_keys(1);
        home(&fleet.depot).put("7", "orchard").unwrap();
        let [first, second, old] = ["van-1", "van-2", "van-3"].map(|name| fleet.van(name));
        home(&first).supersede(["7"], [("7E", "a"), ("7W", "b")]).unwrap();
        home(&second).supersede(["7"], [("7N", "c"), ("7S", "d")]).unwrap();
        send_without_rules(&fleet, &first);
        match has_rule {
            true => _ = fleet.sync(&second),
            false => send_without_rules(&fleet, &second),
        }
        fleet.sync(&old);
        let side = home(&old).snapshot().unwrap().get(lineage_key("7")).unwrap();
        let resolve = |edit: &mut larch_core::replica::HeadEdit| {
            let settled = [Ok((lineage_key("7"), State::Settled(side.clone())))];
            edit.head.working.apply(&edit.session, settled.into_iter()).and_then(|version| edit.save(version))
        };
        home(&old).update(resolve).unwrap();
        send_without_rules(&fleet, &old);
        assert_eq!(main_of(&fleet.depot).conflict_count(), u64::from(has_rule));
        if has_rule {
            home(&fleet.depot).resolve(KeyRange::ALL, &Choice::Author("van-1".into())).unwrap();
            fleet.depot.integrate().unwrap();
            let main = main_of(&fleet.depot);
            assert_eq!((main.conflict_count(), main.land().unwrap()), (0, Land::default()));
            assert_eq!(["7E", "7N"].map(|key| main.contains(key).unwrap()), [true, false]);
        } else {
            // Its pieces have a lineage here, as those of 0.3 had not.
            let pieces = ["7E", "7W", "7N", "7S"];
            home(&fleet.depot).save(pieces.map(|key| crate::Edit::delete(lineage_key(key)))).unwrap();
            let leftovers = home(&fleet.depot).snapshot().unwrap().leftovers().unwrap();
            assert!(
                pieces.chunks(2).any(|losers| leftovers.iter().eq(losers.iter().sorted())),
                "{leftovers:?}"
            );
        }
    }
}
