//! Who is in the fleet, who comes to which night, and who dials whom. Every host works this out alike.

use std::{fmt, str::FromStr, time::Duration};

use anyhow::{Context, ensure};
use larch_workload::Random;

use crate::{
    link::{Shape, payload_per_second},
    scenario::{Fault, Milliseconds, Scenario},
};

/// A replica, by its place among the depots, the vans or the devices, from 0. Its name counts from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum Member {
    /// `depot-N`
    Depot(usize),
    /// `van-N`
    Van(usize),
    /// `device-N`
    Device(usize),
}

use Member::{Depot, Device, Van};

impl Member {
    /// The depot that founds the fleet. It has the lowest name, so it also leads.
    pub const FOUNDER: Member = Depot(0);

    /// Whether this is a van.
    pub fn is_van(self) -> bool {
        matches!(self, Van(_))
    }

    /// Whether this is a depot.
    pub fn is_depot(self) -> bool {
        matches!(self, Depot(_))
    }

    /// Whether this is a device.
    pub fn is_device(self) -> bool {
        matches!(self, Device(_))
    }

    /// A random stream of this member's own, out of `random`.
    pub fn fork(self, random: Random) -> Random {
        match self {
            Depot(index) => random.fork(0).fork(index as u64),
            Van(index) => random.fork(1).fork(index as u64),
            Device(index) => random.fork(2).fork(index as u64),
        }
    }
}

impl fmt::Display for Member {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Depot(index) => write!(f, "depot-{}", index + 1),
            Van(index) => write!(f, "van-{}", index + 1),
            Device(index) => write!(f, "device-{}", index + 1),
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
        let member = index("depot-").map(Depot).or(index("van-").map(Van)).or(index("device-").map(Device));
        member.with_context(|| format!("{name:?} is not depot-N, van-N or device-N"))
    }
}

impl Scenario {
    /// The depots, then the vans, then the devices.
    pub fn members(&self) -> impl Iterator<Item = Member> + use<> {
        (0..self.depots).map(Depot).chain((0..self.vans).map(Van)).chain((0..self.devices.count).map(Device))
    }

    /// The first night that `member` comes to. It comes to all later ones too.
    pub fn first_night(&self, member: Member) -> usize {
        match (member, self.away_every) {
            (Van(van), Some(every)) if van % every == every / 2 => self.away_nights,
            _ => 0,
        }
    }

    /// How many seconds after the links open `member` is switched on, unless it is on already.
    pub fn arrival_of(&self, member: Member) -> Option<f64> {
        let Van(van) = member else { return None };
        Some(self.arrive_over? * van as f64 / (self.vans.max(2) - 1) as f64)
    }

    /// The members that come to `night`.
    pub fn present(&self, night: usize) -> impl Iterator<Item = Member> {
        self.members().filter(move |&member| self.first_night(member) <= night)
    }

    /// Whom `member` dials, its own depot first. In a ring or a yard, each van dials those after it.
    pub fn dials(&self, member: Member) -> Vec<Member> {
        match member {
            Depot(depot) => (0..depot).map(Depot).collect(),
            Device(device) => self.depots_of(device).into_iter().map(Depot).collect(),
            Van(van) => {
                let stranded = self.stranded_every.is_some_and(|every| van % every == every - 1);
                let depots = if stranded { 0 } else { self.van_depots.min(self.depots) };
                let depots = (0..depots).map(|next| Depot((self.home(member) + next) % self.depots));
                let ring = (1..=self.van_links / 2).map(|next| (van + next) % self.vans);
                depots.chain(ring.chain(self.yard_of(van).filter(|&other| other > van)).map(Van)).collect()
            }
        }
    }

    /// The other vans in this one's yard.
    fn yard_of(&self, van: usize) -> impl Iterator<Item = usize> {
        let size = self.yard.unwrap_or(1);
        (van / size * size..self.vans).take(size).filter(move |&other| other != van)
    }

    /// How many Mbit/s a van could receive at once.
    pub fn rate_of(&self, van: Member) -> f64 {
        self.radios(van).iter().map(|peers| self.shape(van, peers[0]).rate).sum()
    }

    /// The same in the bytes that its links count, which include the headers only on kernel links.
    pub fn bytes_a_second(&self, van: Member) -> f64 {
        let rate = self.rate_of(van);
        if self.kernel_links { rate * 1e6 / 8.0 } else { payload_per_second(rate) }
    }

    /// Whom `member` can reach, in groups that share one rate.
    /// A van that reaches one depot reaches them all, whether or not it was given their addresses.
    pub fn radios(&self, member: Member) -> Vec<Vec<Member>> {
        let depots = (0..self.depots).map(Depot);
        let (shared, apart): (Vec<_>, Vec<_>) = match member {
            Depot(_) => (
                (0..self.vans).map(Van).filter(|&van| self.has_depot(van)).collect(),
                depots.filter(|&depot| depot != member).collect(),
            ),
            Device(_) => (depots.collect(), Vec::new()),
            Van(van) => {
                let near = (1..=self.van_links / 2).flat_map(|step| [van + step, van + self.vans - step]);
                (
                    depots.filter(|_| self.has_depot(member)).collect(),
                    near.map(|near| Van(near % self.vans)).collect(),
                )
            }
        };
        if self.one_radio && member.is_van() {
            return vec![[shared, apart].concat()];
        }
        let yard = if let Van(van) = member { self.yard_of(van).map(Van).collect() } else { Vec::new() };
        let groups = [shared, yard].into_iter().chain(apart.into_iter().map(|peer| vec![peer]));
        groups.filter(|group| !group.is_empty()).collect()
    }

    fn has_depot(&self, van: Member) -> bool {
        self.dials(van).iter().any(|peer| !peer.is_van())
    }

    /// The link between two members, the same from both ends and on every night.
    pub fn shape(&self, one: Member, other: Member) -> Shape {
        let (later, earlier) = (one.max(other), one.min(other));
        let (rate, Milliseconds(least, most), loss) = match later {
            Van(_) if earlier.is_van() && self.yard.is_some() => (self.yard_rate, Milliseconds(1, 1), 0.0),
            // Two vans with different paths are linked by the later one's.
            Van(van) => match self.paths.get(van * self.paths.len() / self.vans) {
                Some(path) => (self.rate, Milliseconds(path.round_trip, path.round_trip), path.loss),
                None => (self.rate, self.round_trip, self.loss),
            },
            Device(_) => (self.devices.device_rate, self.devices.device_round_trip, self.loss),
            Depot(_) => (self.depot_rate, self.depot_round_trip, 0.0),
        };
        let mut random = earlier.fork(later.fork(Random::new(self.seed)));
        Shape {
            rate,
            round_trip: Duration::from_millis(least + random.below(most - least + 1)),
            loss: loss / 100.0,
            congestion: self.congestion,
            queue: Duration::from_millis(self.queue),
        }
    }

    /// Whether that night's fault cuts the link between two members.
    pub fn is_split(&self, night: usize, one: Member, other: Member) -> bool {
        let is_unplugged = [one, other]
            .iter()
            .any(|&end| matches!(self.fault_of(night, end), Fault::UnplugVans | Fault::LoseRegion));
        is_unplugged || self.fault(night) == Fault::Split && self.home(one) % 3 != self.home(other) % 3
    }

    /// The fault that strikes this member's process on that night.
    pub fn fault_of(&self, night: usize, member: Member) -> Fault {
        let struck = match self.fault(night) {
            Fault::KillLeader | Fault::PauseLeader | Fault::SlowLeader | Fault::SlowDisk => {
                member == Member::FOUNDER
            }
            Fault::LoseRegion => matches!(member, Depot(depot) if depot < (3 * self.depots / 8).max(1)),
            Fault::ReplaceDepot | Fault::SlowDepot => member == Depot(self.depots - 1),
            Fault::KillVans | Fault::UnplugVans | Fault::PauseVans => {
                matches!(member, Van(index) | Device(index) if index % 10 == 0)
            }
            Fault::None | Fault::Split | Fault::OneWayCut => false,
        };
        if struck { self.fault(night) } else { Fault::None }
    }

    /// Neighbours on the ring mostly share a depot.
    fn home(&self, member: Member) -> usize {
        match member {
            Depot(depot) => depot,
            Van(van) => van * self.depots / self.vans,
            Device(device) => self.depots_of(device)[0],
        }
    }

    /// The first night has the fewest vans, so a fleet that is connected then always is.
    pub(crate) fn check_reach(&self) -> anyhow::Result<()> {
        let present: std::collections::BTreeSet<_> = self.present(0).collect();
        let has_depot = |van| present.contains(&van) && self.has_depot(van);
        for van in (0..self.vans).filter(|&van| present.contains(&Van(van))) {
            let reached = has_depot(Van(van))
                || self.radios(Van(van)).concat().into_iter().any(|near| near.is_van() && has_depot(near));
            ensure!(reached, "{} reaches no depot, even through a neighbour: raise --van-links", Van(van));
        }
        Ok(())
    }
}
