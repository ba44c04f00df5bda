//! Whether to stay on a path whose links keep breaking, although each takes the work a little further.
//!
//! Such progress never ends a wait, however slow it is. So each break counts against the path, and the more so the less
//! its link had carried. After a few the member gives another depot one link, and comes back unless that does far more.
//! The fault may be the member's own radio, so each trial doubles the wait for the next.

/// A break counts in full if its link had carried no more than this, which is roughly what the delay is worth.
const COST_OF_A_CUT: u64 = 16_000;
const COST_OF_A_SILENCE: u64 = 64_000;
const FIRST_TRIAL_AFTER: f64 = 3.0;

/// How a link broke while work was unfinished.
#[derive(Clone, Copy)]
pub struct Break {
    /// Bytes of new work.
    pub carried: u64,
    pub was_silent: bool,
}

pub struct Breaks<Address> {
    count: f64,
    limit: f64,
    /// During a trial: where the work was moving, and what the last link there carried.
    left: Option<(Address, u64)>,
    last_tried: Option<Address>,
}

impl<Address> Default for Breaks<Address> {
    fn default() -> Self {
        Breaks { count: 0.0, limit: FIRST_TRIAL_AFTER, left: None, last_tried: None }
    }
}

impl<Address: Clone + PartialEq> Breaks<Address> {
    /// Notes a break of the link to `at`, and says which other of `all` to dial first, if any.
    pub fn note(
        &mut self,
        at: &Address,
        all: &[Address],
        Break { carried, was_silent }: Break,
    ) -> Option<Address> {
        if let Some((left, there)) = self.left.take()
            && left != *at
            && carried <= 2 * there
        {
            return Some(left);
        }
        // A link that carried nothing is left to the member's patience, since its depot may have been busy.
        if carried == 0 {
            return None;
        }
        let cost = if was_silent { COST_OF_A_SILENCE } else { COST_OF_A_CUT };
        self.count += cost as f64 / carried.max(cost) as f64;
        if self.count < self.limit {
            return None;
        }
        let after = self.last_tried.as_ref().unwrap_or(at);
        let start = all.iter().position(|it| it == after).map_or(0, |place| place + 1);
        let next = all.iter().cycle().skip(start).take(all.len()).find(|it| *it != at)?.clone();
        (self.count, self.limit) = (0.0, 2.0 * self.limit);
        (self.left, self.last_tried) = (Some((at.clone(), carried)), Some(next.clone()));
        Some(next)
    }

    /// The work has ended, so there is nothing to go back for.
    pub fn end_trial(&mut self) {
        self.left = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The paths of the first links, if each path's links are cut after so many bytes.
    fn links(paths: &[u64], count: usize) -> String {
        let (all, mut breaks) = (Vec::from_iter(0..paths.len()), Breaks::default());
        let next = |at: &usize| {
            Some(breaks.note(at, &all, Break { carried: paths[*at], was_silent: false }).unwrap_or(*at))
        };
        std::iter::successors(Some(0), next).take(count).map(|at| at.to_string()).collect()
    }

    #[test]
    fn trials_of_paths_that_are_no_better_grow_rare() {
        assert_eq!(links(&[5000, 9000, 0], 25), "0001000000200000000000010");
        assert_eq!(links(&[5000], 8), "00000000");
    }

    #[test]
    fn a_far_better_path_is_kept() {
        assert_eq!(links(&[5000, 5000, 500_000], 16), "0001000000222222");
    }

    #[test]
    fn a_path_is_borne_longer_the_more_its_links_carry() {
        assert_eq!(links(&[128_000, 500_000], 30).find('1'), Some(24));
    }
}
