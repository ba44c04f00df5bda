//! Which other van carries each commit, when this one has no link to a depot.
//!
//! A commit goes to one van. It goes to another only when the first seems not to be getting it home.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larch_history::CommitId;
use larch_records::encoding::digest;
use tokio::time::Instant;

use crate::sync::link::announce::DEPOT_GRACE;
use crate::sync::link::peer::UNREACHED;
use crate::sync::waiting::patience::{Awaited, Patience, Sign};

/// With no depot in anyone's reach, work spreads by one van in this time, since any of them may be the first to find one.
const SPREAD_EVERY: Duration = Duration::from_secs(60);
/// Routes are reviewed at least this often while any van is linked.
const LONGEST_GLANCE: Duration = Duration::from_secs(1);
/// More than a link carries for any reason but an upload.
const UPLOAD_BYTES: u64 = 16 << 10;
/// For so long after those bytes, an upload counts as under way.
const UPLOADING_FOR: Duration = Duration::from_secs(5);

/// A van that is linked to this one.
pub struct Neighbour<'a> {
    pub name: &'a str,
    pub distance: u8,
    /// Bytes sent to it on this link, or none if it says that it cannot store them.
    pub sent: u64,
}

/// It goes by names and not by links, so a link that drops and opens again changes nothing.
#[derive(Default)]
pub struct Carriers {
    /// Since when there have been vans in reach and no depot, and when that was last seen.
    stranded: Option<(Instant, Instant)>,
    /// The neighbours at the last review, if none of them had a way to a depot.
    cut_off: Vec<String>,
    /// When one of those found a way.
    depot_returned: Option<Instant>,
    routes: BTreeMap<CommitId, Route>,
}

struct Route {
    /// In the order that they were chosen.
    carriers: Vec<String>,
    holders: BTreeSet<String>,
    /// When the newest carrier was chosen or last sent more, and how much it had been sent by then.
    moved: (Instant, u64),
    uploading_until: Instant,
    /// With the carriers that have a way to a depot.
    patience: Patience,
    /// Since when no carrier has had a way to a depot, if one ever did.
    had_way: Option<Instant>,
    reviewed: Instant,
}

impl Carriers {
    /// Whether a depot has had its time to answer.
    pub fn is_stranded(&self, now: Instant) -> bool {
        self.stranded_for(now) >= DEPOT_GRACE
    }

    pub fn stranded_for(&self, now: Instant) -> Duration {
        self.stranded.map_or(Duration::ZERO, |(since, _)| now - since)
    }

    pub fn carries(&self, van: &str, id: &CommitId) -> bool {
        self.routes.get(id).is_some_and(|route| route.carriers.iter().any(|name| name == van))
    }

    pub fn note_taken(&mut self, van: &str, taken: &[CommitId]) {
        for id in taken {
            if let Some(route) = self.routes.get_mut(id)
                && route.holders.insert(van.into())
            {
                route.patience.note(route.reviewed, Sign::Progress);
            }
        }
    }

    /// Chooses carriers for those of `inbox`, with their authors, that need one. This van is `own`.
    pub fn review(
        &mut self,
        now: Instant,
        own: &Neighbour,
        vans: &[Neighbour],
        inbox: &BTreeMap<CommitId, &str>,
    ) {
        let since =
            self.stranded.filter(|(_, seen)| now - *seen < SPREAD_EVERY).map_or(now, |(since, _)| since);
        self.stranded = (own.distance > 1).then_some((since, now));
        self.routes.retain(|id, _| inbox.contains_key(id));
        if self.has_a_depot_just_returned(now, own, vans) || !self.is_stranded(now) {
            return;
        }
        for (id, &author) in inbox {
            let new = || Route {
                carriers: Vec::new(),
                holders: BTreeSet::new(),
                moved: (now, 0),
                uploading_until: now,
                patience: Patience::new(Awaited::Carrier, now),
                had_way: None,
                reviewed: now,
            };
            self.routes.entry(*id).or_insert_with(new).review(now, own, vans, author);
        }
    }

    /// This van's next dial will then probably get through too. Without a wait for it, a whole yard's work would go up
    /// the link of the first van to dial. It waits only once a minute, since that link may keep dropping.
    fn has_a_depot_just_returned(&mut self, now: Instant, own: &Neighbour, vans: &[Neighbour]) -> bool {
        let has_found_one =
            |van: &Neighbour| van.distance < own.distance && self.cut_off.iter().any(|it| it == van.name);
        if vans.iter().any(has_found_one) && self.depot_returned.is_none_or(|at| now - at >= SPREAD_EVERY) {
            self.depot_returned = Some(now);
        }
        self.cut_off = vans.iter().filter(|_| own.distance >= UNREACHED).map(|van| van.name.into()).collect();
        self.depot_returned.is_some_and(|at| now - at < DEPOT_GRACE)
    }
}

impl Route {
    fn review(&mut self, now: Instant, own: &Neighbour, vans: &[Neighbour], author: &str) {
        let is_carrier = |van: &&Neighbour| self.carriers.iter().any(|name| name == van.name);
        let is_reached = own.distance < UNREACHED;
        let on_way = Vec::from_iter(
            vans.iter().filter(is_carrier).filter(|van| is_reached && van.distance < own.distance),
        );
        let unused = vans.iter().filter(|van| !is_carrier(van) && van.name != author);
        // Among equals each van has its own favourite, or a whole yard would choose the same one.
        let liking = |van: &Neighbour| digest("larch carrier", &(own.name, van.name));
        let best = unused
            .filter(|van| !is_reached || van.distance < own.distance)
            .min_by_key(|van| (van.distance, liking(van)));

        let newest = vans.iter().find(|van| self.carriers.last().is_some_and(|name| name == van.name));
        if let Some(van) = newest.filter(|van| !self.holders.contains(van.name)) {
            if van.sent >= self.moved.1 + UPLOAD_BYTES {
                (self.moved, self.uploading_until) = ((now, van.sent), now + UPLOADING_FOR);
            }
            self.moved.1 = self.moved.1.min(van.sent);
        }
        // While distances settle, a carrier that lies behind this van can seem for a moment to have a way of its
        // own. So time with a way only works off time without one.
        let since_review = (now - std::mem::replace(&mut self.reviewed, now)).min(LONGEST_GLANCE);
        if !on_way.is_empty() {
            self.had_way = Some(self.had_way.map_or(now, |at| now.min(at + 2 * since_review)));
            let is_held = on_way.iter().any(|van| self.holders.contains(van.name));
            let sign = match (now < self.uploading_until, is_held) {
                (true, _) => Sign::Traffic,
                (_, true) => Sign::Busy,
                _ => Sign::Idle,
            };
            self.patience.note(now, sign);
        }

        let (waited, lost_for) = (now - self.moved.0, self.had_way.map(|at| now - at));
        let is_due = if self.carriers.is_empty() && (is_reached || author == own.name) {
            true
        } else if !on_way.is_empty() {
            self.patience.has_run_out()
        } else if let Some(lost_for) = lost_for {
            lost_for >= if self.holders.is_empty() { DEPOT_GRACE } else { SPREAD_EVERY }
        } else {
            is_reached || waited >= SPREAD_EVERY
        };
        if let Some(best) = best.filter(|_| is_due) {
            self.carriers.push(best.name.into());
            self.patience = Patience::new(Awaited::Carrier, now);
            (self.moved, self.had_way) = ((now, best.sent), is_reached.then_some(now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: CommitId = CommitId { height: 1, hash: larch_tree::Hash([1; 32]) };

    /// Reviews every second of `seconds` as van `a`, and returns the commit's carriers.
    fn run(
        carriers: &mut Carriers,
        now: &mut Instant,
        seconds: u32,
        author: &str,
        vans: &[(&str, u8)],
    ) -> String {
        let vans = Vec::from_iter(vans.iter().map(|&(name, distance)| Neighbour { name, distance, sent: 0 }));
        let distance = vans.iter().map(|van| van.distance + 1).fold(UNREACHED, u8::min);
        for _ in 0..seconds {
            *now += Duration::from_secs(1);
            if !vans.is_empty() {
                carriers.review(
                    *now,
                    &Neighbour { name: "a", distance, sent: 0 },
                    &vans,
                    &[(ID, author)].into(),
                );
            }
        }
        carriers.routes.get(&ID).map_or(String::new(), |route| route.carriers.concat())
    }

    #[test]
    fn links_that_keep_dropping_neither_delay_a_commit_nor_give_it_a_second_route() {
        let (it, now, both) = (&mut Carriers::default(), &mut Instant::now(), [("b", 1), ("c", 1)]);
        let mut first = String::new();
        for _ in 0..3 {
            first = run(it, now, 2, "a", &both);
            run(it, now, 1, "a", &[]);
        }
        assert_eq!(first.len(), 1);
        assert_eq!(run(it, now, 2, "a", &[(if first == "b" { "c" } else { "b" }, 1)]), first);
        it.note_taken(&first, &[ID]);
        assert_eq!(run(it, now, 200, "a", &both), first);
        assert_eq!(run(it, now, 200, "a", &both).len(), 2);
    }

    #[test]
    fn a_carrier_that_stalls_or_leaves_is_replaced() {
        let (it, now) = (&mut Carriers::default(), &mut Instant::now());
        assert_eq!(run(it, now, 20, "a", &[("b", 1), ("c", 1)]).len(), 1);
        assert_eq!(run(it, now, 10, "a", &[("b", 1), ("c", 1)]).len(), 2);
        assert_eq!(run(it, now, 2, "a", &[("d", 1)]).len(), 2);
        assert!(run(it, now, 4, "a", &[("d", 1)]).ends_with('d'));
    }

    #[test]
    fn a_carrier_that_keeps_starting_again_is_replaced_and_a_slow_one_is_not() {
        let carriers_after = |bytes_by: fn(u64) -> u64| {
            let (mut it, start) = (Carriers::default(), Instant::now());
            for second in 0..60 {
                let vans = ["b", "c"].map(|name| Neighbour { name, distance: 1, sent: bytes_by(second) });
                let own = Neighbour { name: "a", distance: 2, sent: 0 };
                it.review(start + Duration::from_secs(second), &own, &vans, &[(ID, "a")].into());
            }
            it.routes[&ID].carriers.len()
        };
        assert_eq!(carriers_after(|second| second / 20 * 100_000), 2);
        assert_eq!(carriers_after(|second| second * 2_000), 1);
    }

    #[test]
    fn a_carrier_that_has_fallen_behind_is_replaced_though_distances_keep_changing() {
        let (it, now) = (&mut Carriers::default(), &mut Instant::now());
        assert_eq!(run(it, now, 6, "a", &[("b", 2)]), "b");
        it.note_taken("b", &[ID]);
        let mut carriers = String::new();
        for _ in 0..4 {
            run(it, now, 1, "a", &[("b", 3), ("c", 2)]);
            carriers = run(it, now, 20, "a", &[("b", 4), ("c", 2)]);
        }
        assert_eq!(carriers, "bc");
    }

    /// That van may be trusting this one in turn.
    #[test]
    fn a_carrier_that_is_no_nearer_a_depot_is_not_trusted() {
        let (it, now) = (&mut Carriers::default(), &mut Instant::now());
        assert_eq!(run(it, now, 6, "a", &[("b", 1)]), "b");
        it.note_taken("b", &[ID]);
        assert_eq!(run(it, now, 61, "a", &[("b", 2), ("c", 1)]), "bc");
    }

    #[test]
    fn with_no_depot_in_reach_carried_work_spreads_slowly_until_a_van_finds_one() {
        let (it, now) = (&mut Carriers::default(), &mut Instant::now());
        let yard = [("b", UNREACHED), ("c", UNREACHED)];
        assert_eq!(run(it, now, 60, "b", &yard), "");
        assert_eq!(run(it, now, 10, "b", &yard), "c");
        assert_eq!(run(it, now, 1, "b", &[("c", UNREACHED), ("d", 1)]), "cd");
    }

    #[test]
    fn a_van_gives_its_own_dial_a_turn_when_a_neighbour_finds_the_depot_again() {
        let (it, now) = (&mut Carriers::default(), &mut Instant::now());
        let (apart, found) = ([("b", UNREACHED), ("c", UNREACHED)], [("b", UNREACHED), ("c", 1)]);
        assert_eq!(run(it, now, 30, "b", &apart), "");
        assert_eq!(run(it, now, 4, "b", &found), "");
        run(it, now, 1, "b", &apart);
        assert_eq!(run(it, now, 1, "b", &found), "c");
    }

    #[test]
    fn a_yard_spreads_its_work_over_the_vans_that_reach_a_depot() {
        let (now, vans) =
            (Instant::now(), ["b", "c", "d"].map(|name| Neighbour { name, distance: 1, sent: 0 }));
        let choose = |name: String| {
            let (mut it, own) = (Carriers::default(), Neighbour { name: &name, distance: 2, sent: 0 });
            for now in [now, now + DEPOT_GRACE] {
                it.review(now, &own, &vans, &[(ID, own.name)].into());
            }
            it.routes[&ID].carriers.concat()
        };
        assert_eq!(BTreeSet::from_iter((0..22).map(|number| choose(format!("van-{number}")))).len(), 3);
    }
}
