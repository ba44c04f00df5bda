//! Learns a numeric field as a linear function of its record's outline and other numbers.
//!
//! Only float operations that IEEE 754 defines exactly are used, in a fixed order.

/// A constant is not among them: samples are centred.
pub const FEATURES: usize = 11;
/// How many of the latest samples a fit is made from.
const WINDOW: usize = 192;
const FIRST_FIT: u32 = 12;
/// Samples between fits, where the fit is in use and where it is not.
const INTERVALS: [u32; 2] = [48, 768];
/// Each round gives less weight to the samples that the one before missed.
const ROUNDS: usize = 5;

/// The features, and then the number.
type Sample = [f64; FEATURES + 1];

#[derive(Default)]
pub struct Fit {
    samples: Vec<Sample>,
    seen: u32,
    fitted_at: u32,
    centre: Sample,
    weights: [f64; FEATURES],
    /// Follows the latest errors, since neighbouring records err alike.
    bias: f64,
    usual_error: f64,
    /// The mean bits by which it has lately beaten the plain guesses.
    lead: f32,
}

fn bits(error: f64) -> f32 {
    (u64::BITS - (error.abs() as u64).leading_zeros()) as f32
}

impl Fit {
    pub fn is_useful(&self) -> bool {
        self.lead > 2.5
    }

    pub fn predict(&self, features: &[f64; FEATURES]) -> f64 {
        self.line(features) + self.bias
    }

    fn line(&self, features: &[f64]) -> f64 {
        let terms = (0..FEATURES).map(|at| self.weights[at] * (features[at] - self.centre[at]));
        terms.fold(self.centre[FEATURES], |sum, term| sum + term)
    }

    /// `unit` is the number's last decimal, and `plain_error` that of the best guess without a fit.
    pub fn learn(&mut self, features: &[f64; FEATURES], number: f64, unit: f64, plain_error: f64) {
        if self.fitted_at > 0 {
            let error = number - self.predict(features);
            let lead = bits(plain_error / unit) - bits(error / unit);
            self.lead += (lead.clamp(-8.0, 8.0) - self.lead) / 24.0;
            self.bias += error.max(-self.usual_error).min(self.usual_error) / 8.0;
        }
        let sample = std::array::from_fn(|at| features.get(at).copied().unwrap_or(number));
        match self.samples.get_mut(self.seen as usize % WINDOW) {
            Some(oldest) => *oldest = sample,
            None => self.samples.push(sample),
        }
        self.seen += 1;
        let interval = INTERVALS[usize::from(self.lead < 0.5)].min(self.fitted_at / 2).max(FIRST_FIT);
        if self.seen >= self.fitted_at + interval {
            self.refit(unit);
        }
    }

    /// Least squares, reweighted so that wild samples count for little.
    fn refit(&mut self, unit: f64) {
        let mut trusts = vec![1.0; self.samples.len()];
        for round in 0..ROUNDS {
            if round > 0 || self.is_useful() {
                let errors =
                    || self.samples.iter().map(|sample| (sample[FEATURES] - self.line(sample)).abs());
                // The bits of NaN differ between processors, so none may be sorted.
                let mut sorted: Vec<f64> = errors().map(|error| error.min(f64::MAX)).collect();
                let middle = sorted.len() / 2;
                let usual = sorted.select_nth_unstable_by(middle, f64::total_cmp).1.max(unit / 4.0);
                trusts =
                    errors().map(|error| 1.0 / (1.0 + (error / usual) * (error / usual) / 4.0)).collect();
                self.usual_error = 2.0 * usual;
            }
            self.solve(&trusts);
            if round == 1 && self.is_useful() {
                break;
            }
        }
        (self.fitted_at, self.bias) = (self.seen, 0.0);
    }

    fn solve(&mut self, trusts: &[f64]) {
        let (first, total) = (self.samples[0], trusts.iter().fold(0.0, |sum, trust| sum + trust));
        let weighted = || self.samples.iter().zip(trusts);
        let mut sums: Sample = [0.0; FEATURES + 1];
        for (sample, trust) in weighted() {
            for at in 0..=FEATURES {
                sums[at] += (sample[at] - first[at]) * trust;
            }
        }
        let centre: Sample = std::array::from_fn(|at| first[at] + sums[at] / total);
        let mut rows = [[0.0; FEATURES + 1]; FEATURES];
        for (sample, trust) in weighted() {
            let offsets: Sample = std::array::from_fn(|at| sample[at] - centre[at]);
            for (row, offset) in rows.iter_mut().zip(offsets) {
                let weight = offset * trust;
                for at in 0..=FEATURES {
                    row[at] += weight * offsets[at];
                }
            }
        }
        let spreads: [f64; FEATURES] = std::array::from_fn(|at| rows[at][at]);
        for at in 0..FEATURES {
            // A feature that the earlier ones explain is left out.
            let is_news = rows[at][at] > spreads[at] * 1e-10;
            let pivot = rows[at].map(|cell| if is_news { cell / rows[at][at] } else { 0.0 });
            rows = rows.map(|row| std::array::from_fn(|column| row[column] - row[at] * pivot[column]));
            rows[at] = pivot;
        }
        (self.centre, self.weights) = (centre, rows.map(|row| row[FEATURES]));
    }
}
