//! A tree that is kept as a recipe gives the same answers, with or without a cache.

use std::sync::Arc;

use larch_store::{Batch, MemoryDisk, Options, Store};
use larch_tree::{Edit, Tree};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

#[test]
fn old_versions_of_a_growing_tree() {
    for seed in 0..4 {
        let options = Options { cache_bytes: (seed % 2) << 24, ..TINY };
        let store = Store::create_with(Arc::new(MemoryDisk::new()), DIR.as_ref(), options).unwrap();
        let (session, mut random) = (store.session().unwrap(), ChaCha8Rng::seed_from_u64(seed));
        let (mut tree, mut versions) = (Tree::EMPTY, Vec::new());
        for version in 1..=20 {
            // Most keys come near the end, and one comes late or changes.
            let mut keys = Vec::from_iter(
                (0..30).map(|it| (version + random.random_range(0..3)) * 1000 + it * 25 + version),
            );
            keys.push(random.random_range(1..=version) * 1000 + random.random_range(1..=version));
            let mut new = entries(keys, version.into());
            new.iter_mut().for_each(|(_, value)| value.truncate(60));
            new.extend((version == 5).then(|| ("key/0".into(), vec![7; 9000].into())));
            tree = write(&session, tree, &new).unwrap();
            tree = tree.apply(&session, (version == 9).then(|| Ok(Edit::delete("key/00001001")))).unwrap();
            versions.push((tree, read(&session, tree).unwrap()));
        }
        let (mut batch, (fullest, all)) = (Batch::default(), versions.pop().unwrap());
        assert!(versions.iter().all(|(tree, _)| session.abridge(&mut batch, *tree, fullest).unwrap()));
        assert!(!session.abridge(&mut batch, fullest, versions[0].0).unwrap());
        session.commit(batch).unwrap();
        drop(session);
        store.collect().unwrap();

        for (whole, contents) in versions {
            let session = store.session().unwrap();
            let tree = session.abridged(whole.hash()).unwrap().unwrap();
            for key in all.keys().step_by(3) {
                assert_eq!(tree.get(&session, key).unwrap().as_ref(), contents.get(key));
            }
            assert_eq!(read(&session, tree).unwrap(), contents);
            set(&session, "whole again", holding(tree)).unwrap();
            assert_sound(&store);
            assert_eq!(load(&store, "whole again").unwrap(), contents);
        }
    }
}
