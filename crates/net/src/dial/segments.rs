//! Getting through a path that drops large packets and says nothing.
//!
//! On such a path a link opens at once, and stalls at its first bulk. A segment size is agreed as a connection opens and
//! binds both ends, so the end that dials can mend both directions by dialling again with a smaller one.

/// How a link on a socket ended.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Ending {
    #[default]
    Plain,
    /// Packets had stopped getting through, one way or both.
    Stalled { had_carried_bulk_both_ways: bool },
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Segments {
    #[default]
    Full,
    /// They fit the 1,280 bytes that every IPv6 path and nearly every tunnel carries, for 1% more in headers.
    ForTunnels,
    /// They fit the 576 bytes that every IPv4 host takes, for 9% more.
    Least,
}

impl Segments {
    pub fn bytes(self) -> Option<u32> {
        match self {
            Segments::Full => None,
            Segments::ForTunnels => Some(1200),
            Segments::Least => Some(536),
        }
    }

    pub fn after(self, ending: Ending) -> Segments {
        match (self, ending) {
            (Segments::Full, Ending::Stalled { .. }) => Segments::ForTunnels,
            (_, Ending::Stalled { had_carried_bulk_both_ways: false }) => Segments::Least,
            _ => self,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Ending, Segments::*};

    #[test]
    fn the_costly_size_is_only_for_a_path_on_which_the_cheap_one_never_worked() {
        let stalled = |had_carried_bulk_both_ways| Ending::Stalled { had_carried_bulk_both_ways };
        let after = |ending| [Full, ForTunnels, Least].map(|size| size.after(ending));
        assert_eq!(after(Ending::Plain), [Full, ForTunnels, Least]);
        assert_eq!(after(stalled(true)), [ForTunnels, ForTunnels, Least]);
        assert_eq!(after(stalled(false)), [ForTunnels, Least, Least]);
    }
}
