//! What a seed decides: the fleet, and the work and the troubles of each night.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use larch_workload::{Kind, Random, Workload};
use larchdb::Result;
use tokio::time::sleep;

use super::fleet::Shared;
use crate::trace;

const KINDS: [Kind; 7] =
    [Kind::Scattered, Kind::Clustered, Kind::Opaque, Kind::RandomKeys, Kind::Text, Kind::Wkb, Kind::Tiny];
const KEYS: u64 = 8_000;

/// Machines are numbered from the founder, depots first and devices last.
#[derive(Clone)]
pub struct Layout {
    pub workload: Workload,
    depots: usize,
    vans: usize,
    devices: usize,
    /// Whether each van is also linked to the vans before and after it.
    has_ring: bool,
    /// Whether replicas keep versions for only a day, which is about what fits at full size.
    pub is_tight: bool,
}

/// What a day changes besides the crews' usual edits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Upheaval {
    /// Every record is edited in the same way.
    Bulk { at: usize },
    /// Half of the records are deleted.
    Wipe { at: usize },
    /// The last day's wipe is reverted.
    Revert { at: usize },
}

/// Times are in milliseconds from the opening of the links.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trouble {
    /// The depot cannot reach other depots, and then its vans cannot reach it.
    Split {
        depot: usize,
        from: u64,
        lasts: u64,
    },
    /// The depot hears the other depots, and is not heard.
    OneWay {
        depot: usize,
        from: u64,
        lasts: u64,
    },
    Failover {
        depot: usize,
        from: u64,
        lasts: u64,
    },
    /// No van reaches a depot at first.
    LateDepots {
        lasts: u64,
    },
    /// The van is switched off whenever it has been on this long, several times over.
    ShortWindows {
        van: usize,
        lasts: u64,
    },
    /// Every depot collects, and keeps no old version.
    Collection {
        from: u64,
    },
}

pub struct Night {
    /// Vans that work, but do not call.
    pub away: Vec<usize>,
    /// Vans that reach only their neighbours.
    pub stranded: Option<usize>,
    pub upheaval: Option<Upheaval>,
    pub troubles: Vec<Trouble>,
}

impl Layout {
    pub fn new(random: &mut Random) -> Layout {
        Layout {
            workload: Workload::new(random.pick(&KINDS), KEYS, random.bits()),
            depots: random.pick(&[1, 2, 2, 3]),
            vans: random.pick(&[4, 5, 6]),
            devices: 0,
            has_ring: random.below(2) == 0,
            is_tight: random.below(2) == 0,
        }
    }

    /// Little data, so that waits and not bytes set the time.
    pub fn at_the_peak(random: &mut Random) -> Layout {
        let depots = random.pick(&[3, 3, 5, 8]);
        let workload = Workload::new(Kind::Scattered, 200, random.bits());
        Layout {
            workload,
            depots,
            vans: depots,
            devices: 2 * depots,
            has_ring: random.below(2) == 0,
            is_tight: false,
        }
    }

    pub fn of_a_busy_night(random: &mut Random) -> Layout {
        let depots = random.pick(&[3, 3, 5]);
        Layout { depots, vans: 3, devices: 3, ..Layout::at_the_peak(random) }
    }

    pub fn members(&self) -> Range<usize> {
        self.depots..self.vans().end + self.devices
    }

    pub fn is_device(&self, machine: usize) -> bool {
        machine >= self.vans().end
    }

    /// The prefix of the keys that a device holds.
    pub fn district(&self, member: usize) -> String {
        format!("district-{}/", member % 2)
    }

    /// One way, in milliseconds, if the member's is to be the same every night.
    pub fn steady_delay(&self, member: usize) -> Option<u64> {
        (self.devices > 0 && !self.is_depot(member))
            .then(|| [25, 100, 300][(member + member / self.depots) % 3])
    }

    pub fn depots(&self) -> Range<usize> {
        0..self.depots
    }

    pub fn vans(&self) -> Range<usize> {
        self.depots..self.depots + self.vans
    }

    pub fn is_depot(&self, machine: usize) -> bool {
        machine < self.depots
    }

    pub fn name(&self, machine: usize) -> String {
        match machine.checked_sub(self.depots) {
            Some(van) if van >= self.vans => format!("device-{}", van - self.vans + 1),
            Some(van) => format!("van-{}", van + 1),
            None => format!("depot-{}", machine + 1),
        }
    }

    /// The van after this one, which it dials, and the van before.
    pub fn neighbours(&self, van: usize) -> Vec<usize> {
        let steps = [1, self.vans - 1].into_iter().filter(|_| self.has_ring && !self.is_device(van));
        steps.map(|step| self.depots + (van - self.depots + step) % self.vans).collect()
    }
}

impl Night {
    pub fn new(random: &mut Random, layout: &Layout, earlier: &[Night], is_last: bool) -> Night {
        let any = |random: &mut Random, among: Range<usize>| {
            among.start + random.below(among.len() as u64) as usize
        };
        let last = earlier.last();
        let away = match last.filter(|last| !last.away.is_empty()) {
            _ if is_last => Vec::new(),
            Some(last) => Vec::from_iter(last.away.iter().copied().filter(|_| random.below(2) == 0)),
            None => Vec::from_iter((random.below(3) == 0).then(|| any(random, layout.vans()))),
        };
        let at = any(random, 0..layout.vans().end);
        let upheaval = match (last.and_then(|last| last.upheaval), random.below(8)) {
            (Some(Upheaval::Wipe { at }), _) => Some(Upheaval::Revert { at }),
            (_, 0) => Some(Upheaval::Bulk { at }),
            (_, 1) => Some(Upheaval::Wipe { at }),
            _ => None,
        };
        let stranded = (layout.has_ring && random.below(4) == 0).then(|| any(random, layout.vans()));
        let mut troubles = Vec::new();
        for _ in 0..random.below(3) {
            let (depot, van) = (any(random, layout.depots()), any(random, layout.vans()));
            let (from, lasts) =
                (random.pick(&[0, 0, 300, 1_000, 3_000]), random.pick(&[5_000, 15_000, 45_000]));
            troubles.extend(match random.below(6) {
                0 => (layout.depots > 1).then_some(Trouble::Split { depot, from, lasts }),
                1 => (layout.depots > 1).then_some(Trouble::OneWay { depot, from, lasts }),
                2 => Some(Trouble::Failover { depot, from, lasts }),
                3 => Some(Trouble::LateDepots { lasts }),
                4 => (!away.contains(&van))
                    .then(|| Trouble::ShortWindows { van, lasts: random.pick(&[700, 2_000]) }),
                _ => Some(Trouble::Collection { from: from + random.pick(&[0, lasts]) }),
            });
        }
        Night { away, stranded, upheaval, troubles }
    }

    /// Whether the van may find no depot for a while, and so send its work through its neighbours.
    pub fn cuts_off(&self, layout: &Layout, van: usize) -> bool {
        let leaves_none = |trouble: &Trouble| match trouble {
            Trouble::LateDepots { .. } => true,
            Trouble::Failover { .. } => layout.depots == 1,
            _ => false,
        };
        self.stranded == Some(van) || self.troubles.iter().any(leaves_none)
    }
}

impl Trouble {
    pub async fn strike(self, shared: Shared) -> Result<()> {
        let wait = |milliseconds| sleep(Duration::from_millis(milliseconds));
        let layout = shared.borrow().layout.clone();
        let part = async |ones: Range<usize>, others: Range<usize>, lasts| {
            shared.borrow_mut().part(ones, others, Duration::from_millis(lasts));
            wait(lasts).await;
        };
        wait(self.begins()).await;
        trace::note(&format!("fault: {}", variant(self)), format_args!("{self:?}"));
        match self {
            Trouble::Split { depot, lasts, .. } => {
                part(depot..depot + 1, layout.depots(), lasts).await;
                part(depot..depot + 1, layout.vans(), lasts).await;
            }
            Trouble::OneWay { depot, lasts, .. } => {
                shared.borrow_mut().mute(depot, Duration::from_millis(lasts));
                wait(lasts).await;
            }
            Trouble::Failover { depot, lasts, .. } => {
                shared.borrow_mut().stop(depot)?;
                wait(lasts).await;
                shared.borrow_mut().start(depot)?;
            }
            Trouble::LateDepots { lasts } => part(layout.depots(), layout.vans(), lasts).await,
            Trouble::ShortWindows { van, lasts } => {
                for _ in 0..8 {
                    wait(lasts).await;
                    shared.borrow_mut().stop(van)?;
                    wait(lasts).await;
                    shared.borrow_mut().start(van)?;
                }
            }
            Trouble::Collection { .. } => {
                layout.depots().try_for_each(|depot| shared.borrow().collect_all(depot))?
            }
        }
        Ok(())
    }

    fn begins(self) -> u64 {
        match self {
            Trouble::Split { from, .. }
            | Trouble::OneWay { from, .. }
            | Trouble::Failover { from, .. }
            | Trouble::Collection { from } => from,
            Trouble::LateDepots { .. } | Trouble::ShortWindows { .. } => 0,
        }
    }
}

pub fn variant(of: impl fmt::Debug) -> String {
    format!("{of:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}

impl fmt::Display for Layout {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Layout { workload, depots, vans, has_ring, is_tight, .. } = self;
        let (ring, tight) =
            (if *has_ring { " in a ring" } else { "" }, if *is_tight { ", tight" } else { "" });
        write!(out, "{}, {depots} depots, {vans} vans{ring}{tight}", workload.kind)
    }
}

impl fmt::Display for Night {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.away.iter().try_for_each(|van| write!(out, "{van} is away, "))?;
        self.stranded.iter().try_for_each(|van| write!(out, "{van} is stranded, "))?;
        self.upheaval.iter().try_for_each(|upheaval| write!(out, "{upheaval:?}, "))?;
        write!(out, "{:?}", self.troubles)
    }
}
