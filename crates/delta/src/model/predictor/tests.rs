use fearless_simd::Level;
use larch_workload::Random;

use super::{Coder, Predictor, Topic, context, contexts};

/// Every set of vector instructions that this processor has.
fn levels() -> Vec<Level> {
    let best = Level::new();
    #[cfg(target_arch = "x86_64")]
    let between = [best.as_sse4_2().map(Level::Sse4_2), best.as_avx2().map(Level::Avx2)];
    #[cfg(not(target_arch = "x86_64"))]
    let between = [None];
    [Level::baseline(), best].into_iter().chain(between.into_iter().flatten()).collect()
}

fn code(coder: Coder, level: Level, numbers: &[u64]) -> (Vec<u8>, Vec<u64>) {
    let mut predictor = Predictor { level, ..Predictor::new(coder, 16) };
    let mut found = vec![0, 0];
    for &number in numbers {
        let [second_last, last] = [2, 1].map(|back| found[found.len() - back]);
        let known = Topic::Gap.given(last % 3, contexts![0, last, context!(last, second_last)]);
        found.push(predictor.number(known, number));
    }
    (predictor.coder.finish(), found.split_off(2))
}

#[test]
fn every_set_of_instructions_gives_the_same_bytes() {
    let (mut random, mut last) = (Random::new(1), 0);
    let numbers: Vec<u64> = std::iter::repeat_with(|| {
        last =
            if random.below(9) > 0 { (last % 500 * 7 + 1) % 500 } else { random.bits() >> random.below(64) };
        last
    })
    .take(50_000)
    .collect();
    let (bytes, _) = code(Coder::writing(), Level::baseline(), &numbers);
    for level in levels() {
        assert!(code(Coder::writing(), level, &numbers).0 == bytes, "{level:?}");
        assert!(code(Coder::reading(&bytes), level, &vec![0; numbers.len()]).1 == numbers, "{level:?}");
    }
}
