//! What the depot and the vans sent in some stretch of time.

use super::Reading;

#[derive(Clone, Copy, Default)]
pub struct Span {
    pub seconds: f64,
    pub from_depot: f64,
    pub from_vans: f64,
}

impl Span {
    pub fn between(then: Reading, now: Reading) -> Span {
        Span {
            seconds: (now.at - then.at).as_secs_f64(),
            from_depot: (now.from_depot - then.from_depot) as f64,
            from_vans: (now.from_vans - then.from_vans) as f64,
        }
    }

    pub fn bytes(self) -> f64 {
        self.from_depot + self.from_vans
    }

    pub fn depots_rate(self) -> f64 {
        self.from_depot / self.seconds
    }

    pub fn whole_rate(self) -> f64 {
        self.bytes() / self.seconds
    }

    pub fn vans_share(self) -> f64 {
        self.from_vans / self.bytes()
    }

    pub fn plus(self, other: Span) -> Span {
        Span {
            seconds: self.seconds + other.seconds,
            from_depot: self.from_depot + other.from_depot,
            from_vans: self.from_vans + other.from_vans,
        }
    }
}
