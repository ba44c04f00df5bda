//! A proof gives the key's true value, or an error.

use crate::common;

use common::*;
use larch_tree::{MemoryNodes, Proof, Tree};
use rand::Rng;

#[test]
fn presence_and_absence_are_proved() {
    for (seed, shape) in (0..).zip(SHAPES) {
        let (mut random, nodes) = (random(seed), MemoryNodes::new());
        let model = shape.model(&mut random, 500);
        let tree = import(&nodes, &model);
        for key in (0..510).map(|number| shape.key(number)) {
            let proof = Proof::from_bytes(&tree.prove(&nodes, &key).unwrap().to_bytes()).unwrap();
            assert!(proof.check(tree.hash(), &key).unwrap().as_ref() == model.get(&key));
            let other = shape.key(random.random_range(0..510));
            assert!(
                proof.check(tree.hash(), &other).ok().is_none_or(|value| value.as_ref() == model.get(&other))
            );
        }
    }
    let proof = Tree::EMPTY.prove(&MemoryNodes::new(), b"key").unwrap();
    assert_eq!(proof.check(Tree::EMPTY.hash(), b"key").unwrap(), None);
}

#[test]
fn a_proof_that_is_altered_cut_or_stale_fails() {
    let (mut random, nodes, mut model) = (random(1), MemoryNodes::new(), numbered(300));
    let old = import(&nodes, &model);
    let new = edit(&nodes, old, &mut model, [(key(7), Some(noise(&mut random, 9000)))]);
    let check = |bytes: &[u8]| Proof::from_bytes(bytes).and_then(|proof| proof.check(new.hash(), &key(7)));
    assert!(check(&old.prove(&nodes, &key(7)).unwrap().to_bytes()).is_err());

    let bytes = new.prove(&nodes, &key(7)).unwrap().to_bytes();
    assert!(check(&bytes).is_ok());
    assert!(check(&bytes.repeat(2)).is_err());
    for at in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[at] ^= 1 << random.random_range(0..8);
        assert!(check(&altered).is_err() && check(&bytes[..at]).is_err(), "byte {at}");
    }
}
