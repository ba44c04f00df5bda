//! The one-pass chunker agrees with the rule as it is stated.

use crate::common;

use larch_tree::boundary::{Cut, Mark, WINDOW, cuts, marks};
use rand::Rng;

fn by_definition(marks: &[Mark]) -> Vec<Cut> {
    let total = marks[marks.len() - 1].end;
    let order = |index: usize| (marks[index].priority, index);
    let has_room =
        |index: usize, start, end| marks[index].end >= start + WINDOW && marks[index].end + WINDOW <= end;
    let is_lowest = |index: usize| {
        (0..marks.len()).all(|other| {
            marks[other].end.abs_diff(marks[index].end) >= WINDOW || order(other) >= order(index)
        })
    };
    let firm = (0..marks.len())
        .filter(|&index| index + 1 == marks.len() || has_room(index, 0, total) && is_lowest(index));
    let mut cuts: Vec<Cut> = firm.map(|index| Cut { after: index + 1, firm: true }).collect();
    let (mut position, mut start) = (0, 0);
    while let Some(cut) = cuts.get(position) {
        let end = marks[cut.after - 1].end;
        if end - start > 8188 {
            let lowest = (0..marks.len())
                .filter(|&index| has_room(index, start, end))
                .min_by_key(|&index| order(index));
            cuts.insert(position, Cut { after: lowest.expect("a long gap has room") + 1, firm: false });
        } else {
            (position, start) = (position + 1, end);
        }
    }
    cuts
}

#[test]
fn with_ties_slopes_and_exact_distances() {
    let mut random = common::random(1);
    for round in 0..6000 {
        let entries = (0..random.random_range(1..200)).map(|index| {
            let size = [
                random.random_range(4..400),
                random.random_range(4..=2048),
                256 << random.random_range(0..4),
                2047,
            ];
            let priority = [random.random(), random.random_range(0..4), 0, index, 1000 - index];
            (size[round % 4], priority[round % 5])
        });
        let marks = marks(entries);
        assert_eq!(cuts(&marks), by_definition(&marks), "round {round}");
    }
}
