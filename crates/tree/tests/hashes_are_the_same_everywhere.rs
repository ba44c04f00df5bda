//! Root hashes are a stored format. They may not depend on the machine, the threads or a library's version.

use crate::common;

use bytes::Bytes;
use common::*;
use larch_tree::{Hash, MemoryNodes, Tree};

/// Bytes that look random, from arithmetic alone.
fn pattern(length: u64) -> Bytes {
    (0..length).map(|index| (index.pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8).collect()
}

#[test]
fn golden_roots() {
    let mixed = (0..3000).map(|number| {
        (key(number).repeat(1 + number as usize % 70).into(), pattern(u64::from(number * 7 % 2500)))
    });
    let models = [
        Model::new(),
        Model::from([(Bytes::new(), Bytes::new())]),
        numbered(20_000),
        mixed.collect(),
        Model::from([("large".into(), pattern(3_000_000)), ("zeros".into(), vec![0; 3_000_000].into())]),
    ];
    let roots = models.map(|model| import(&MemoryNodes::new(), &model).hash().to_string());
    let golden = [
        "af1349b9f5f9a1a6a0404dea36dcc9499bcb25c9adc112b7cc9a93cae41f3262",
        "e239420e97da82c3ccc1bac69b84f48c58dc4bda77c7066f9f126604db49e048",
        "f5c08cacc32892f6e2c71e91e9f3e75c2d9688fef746922e95f25af53c1e6e15",
        "162e85dfc17260e51eba2571b60bb7381d2b91fe6ffff4a5cc85f87a524962b1",
        "095c161e042c51eec05f089e3e23ca1d916eec3855ec40384d21f92d51577403",
    ];
    assert_eq!(roots, golden);
}

#[test]
fn any_number_of_threads_gives_one_root() {
    let model = numbered(30_000);
    let roots = [1, 3].map(|threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        pool.install(|| {
            let nodes = MemoryNodes::new();
            let edits = (0..60_000)
                .step_by(53)
                .map(|number| (key(number), Some(pattern(number.into()).slice(..number as usize % 300))));
            edit(&nodes, import(&nodes, &model), &mut model.clone(), edits)
        })
    });
    assert_eq!(roots[0], roots[1]);
}

#[test]
fn a_hash_survives_being_text() {
    let hash = Tree::EMPTY.hash();
    assert_eq!(hash.to_string().parse::<Hash>().unwrap(), hash);
    assert!(["", "abc", &"g".repeat(64), &"é".repeat(32)].iter().all(|text| text.parse::<Hash>().is_err()));
}
