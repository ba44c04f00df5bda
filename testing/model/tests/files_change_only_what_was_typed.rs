//! A quick sample of what `larch-model --files` plays at length.

use larch_model::{errands, play_errands, shrink_errands};

#[test]
fn a_sample_of_histories_of_files_passes() {
    let (mut saved, mut refused) = (0, 0);
    for seed in 0..400 {
        match play_errands(&errands(seed)) {
            Ok(counts) => (saved, refused) = (saved + counts[0], refused + counts[1]),
            Err(violation) => panic!("seed {seed}: {:?}", shrink_errands(errands(seed), violation)),
        }
    }
    assert!(refused > 0 && saved > 2 * refused, "{saved} imports were saved at once, and {refused} refused");
}
