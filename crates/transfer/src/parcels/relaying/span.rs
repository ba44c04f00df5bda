//! What the depot and the vans sent in some stretch of time.

/// The depot's rate alone is that of about so many spans.
pub const MEMORY: f64 = 6.0;
/// What a relayed byte earns. Each byte of the depot's that it displaces costs one.
const WORTH: f64 = 0.35;
/// A shared radio stays full. If all links together carry less than this share of it, the depot itself has slowed.
pub const FULL: f64 = 0.75;

#[derive(Clone, Copy, Default)]
pub struct Span {
    pub seconds: f64,
    pub from_depot: f64,
    pub from_vans: f64,
}

impl Span {
    pub fn depots_rate(self) -> f64 {
        self.from_depot / self.seconds
    }

    pub fn whole_rate(self) -> f64 {
        (self.from_depot + self.from_vans) / self.seconds
    }

    /// What the vans' bytes earned, less those that they displaced from a depot that alone gives `rate`.
    pub fn gain_over(self, rate: f64) -> f64 {
        if self.whole_rate() < FULL * rate {
            return 0.0;
        }
        WORTH * self.from_vans - (rate * self.seconds - self.from_depot).min(self.from_vans)
    }

    pub fn worth(self) -> f64 {
        (self.from_depot + WORTH * self.from_vans) / self.seconds
    }

    pub fn plus(self, other: Span) -> Span {
        Span {
            seconds: self.seconds + other.seconds,
            from_depot: self.from_depot + other.from_depot,
            from_vans: self.from_vans + other.from_vans,
        }
    }

    /// Adds `next`, and forgets what is more than [`MEMORY`] such spans old.
    pub fn and(self, next: Span) -> Span {
        let kept = (MEMORY * next.seconds / self.seconds).min(1.0);
        let Span { seconds, from_depot, from_vans } = self;
        Span { seconds: seconds * kept, from_depot: from_depot * kept, from_vans: from_vans * kept }
            .plus(next)
    }
}
