//! Who is in the fleet, who comes to which night, and who dials whom. Every host works this out alike.

use std::{fmt, str::FromStr, time::Duration};

use anyhow::{Context, ensure};
use larch_workload::Random;

use crate::scenario::{Fault, Milliseconds, Scenario};

/// A replica, by its place among the depots or the vans, from 0. Its name counts from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum Member {
    /// `depot-N`
    Depot(usize),
    /// `van-N`
    Van(usize),
}

use Member::{Depot, Van};

impl Member {
    /// The depot that founds the fleet. It has the lowest name, so it also leads.
    pub const FOUNDER: Member = Depot(0);

    /// Whether this is a van.
    pub fn is_van(self) -> bool {
        matches!(self, Van(_))
    }

    /// A random stream of this member's own, out of `random`.
    pub fn fork(self, random: Random) -> Random {
        match self {
            Depot(index) => random.fork(0).fork(index as u64),
            Van(index) => random.fork(1).fork(index as u64),
        }
    }
}

impl fmt::Display for Member {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Depot(index) => write!(f, "depot-{}", index + 1),
            Van(index) => write!(f, "van-{}", index + 1),
        }
    }
}

impl From<Member> for String {
    fn from(member: Member) -> String {
        member.to_string()
    }
}

impl TryFrom<String> for Member {
    type Error = anyhow::Error;

    fn try_from(name: String) -> anyhow::Result<Member> {
        let index = |prefix| usize::from_str(name.strip_prefix(prefix)?).ok()?.checked_sub(1);
        let member = index("depot-").map(Depot).or(index("van-").map(Van));
        member.with_context(|| format!("{name:?} is neither depot-N nor van-N"))
    }
}

impl Scenario {
    /// The depots, then the vans.
    pub fn members(&self) -> impl Iterator<Item = Member> + use<> {
        (0..self.depots).map(Depot).chain((0..self.vans).map(Van))
    }

    /// The first night that `member` comes to. It comes to all later ones too.
    pub fn first_night(&self, member: Member) -> usize {
        match (member, self.away_every) {
            (Van(van), Some(every)) if van % every == every / 2 => self.away_nights,
            _ => 0,
        }
    }

    /// The members that come to `night`.
    pub fn present(&self, night: usize) -> impl Iterator<Item = Member> {
        self.members().filter(move |&member| self.first_night(member) <= night)
    }

    /// Whom `member` dials, its own depot first. Vans form a ring, in which each dials those after it.
    pub fn dials(&self, member: Member) -> Vec<Member> {
        match member {
            Depot(depot) => (0..depot).map(Depot).collect(),
            Van(van) => {
                let stranded = self.stranded_every.is_some_and(|every| van % every == every - 1);
                let depots = if stranded { 0 } else { self.van_depots.min(self.depots) };
                let depots = (0..depots).map(|next| Depot((self.home(member) + next) % self.depots));
                depots.chain((1..=self.van_links / 2).map(|next| Van((van + next) % self.vans))).collect()
            }
        }
    }

    /// How many times `--rate` a van could receive at once.
    pub fn rates_of(&self, van: Member) -> usize {
        let to_depots = self.dials(van).iter().any(|peer| !peer.is_van());
        if self.one_radio { 1 } else { usize::from(to_depots) + self.van_links }
    }

    /// The round trip of one link, the same on every night.
    pub fn round_trip_of(&self, dialler: Member, target: Member) -> Duration {
        let Milliseconds(least, most) =
            if dialler.is_van() { self.round_trip } else { self.depot_round_trip };
        let mut random = target.fork(dialler.fork(Random::new(self.seed)));
        Duration::from_millis(least + random.below(most - least + 1))
    }

    /// Whether that night's fault cuts the link between two members.
    pub fn is_split(&self, night: usize, one: Member, other: Member) -> bool {
        self.fault(night) == Fault::Split && self.home(one) % 3 != self.home(other) % 3
    }

    /// The fault that strikes this member's process on that night.
    pub fn fault_of(&self, night: usize, member: Member) -> Fault {
        let struck = match self.fault(night) {
            Fault::KillLeader | Fault::PauseLeader | Fault::SlowLeader => member == Member::FOUNDER,
            Fault::ReplaceDepot | Fault::SlowDepot => member == Depot(self.depots - 1),
            Fault::KillVans | Fault::PauseVans => matches!(member, Van(van) if van % 10 == 0),
            Fault::None | Fault::Split => false,
        };
        if struck { self.fault(night) } else { Fault::None }
    }

    /// Neighbours on the ring mostly share a depot.
    fn home(&self, member: Member) -> usize {
        match member {
            Depot(depot) => depot,
            Van(van) => van * self.depots / self.vans,
        }
    }

    /// The first night has the fewest vans, so a fleet that is connected then always is.
    pub(crate) fn check_reach(&self) -> anyhow::Result<()> {
        let present: std::collections::BTreeSet<_> = self.present(0).collect();
        let has_depot = |van| present.contains(&van) && self.dials(van).iter().any(|peer| !peer.is_van());
        for van in (0..self.vans).filter(|&van| present.contains(&Van(van))) {
            let mut near = (0..=self.van_links / 2).flat_map(|step| [van + step, van + self.vans - step]);
            let reached = near.any(|near| has_depot(Van(near % self.vans)));
            ensure!(reached, "{} reaches no depot, even through a neighbour: raise --van-links", Van(van));
        }
        Ok(())
    }
}
