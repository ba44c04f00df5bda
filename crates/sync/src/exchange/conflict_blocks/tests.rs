#![allow(clippy::unwrap_used)]

use larch_history::{CommitId, Ledger, Side, State};
use larch_tree::MemoryNodes;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::patches::key_of;
use super::*;
use crate::exchange::sections::{Reader, step_blocks};

fn commit(number: u8) -> CommitId {
    CommitId { height: 8 + u32::from(number), hash: Hash::of(&[number]) }
}

/// It lists all but the last of the commits that sides name, and has written off the first.
fn ledger(nodes: &MemoryNodes) -> Ledger {
    let summary = |number: u8| encode(&(format!("van-{}", number % 2), "", 0, "", 0));
    let entry = |number| {
        Edit::put(commit(number).to_bytes(), if number == 0 { Bytes::new() } else { summary(number) })
    };
    Ledger(Tree::EMPTY.apply(nodes, (0..5).map(entry).map(Ok)).unwrap())
}

/// Few values and writers, so that sides recur. Some values are too long to be inline.
fn edited(nodes: &MemoryNodes, version: Version, keys: u32, random: &mut ChaCha8Rng) -> Version {
    let lengths = &[0, 1, 30, 31, 200, LONGEST_INLINE, 5000, 6000][..if keys < 100 { 8 } else { 5 }];
    let value = |random: &mut ChaCha8Rng| {
        let kind = random.random_range(0..=lengths.len());
        lengths.get(kind).map(|&length| Bytes::from(vec![b'a' + kind as u8; length]))
    };
    let state = |key| {
        let sides = (0..random.random_range(1..6)).map(|_| {
            let number = random.random_range(0..6);
            let side = Side::by(value(random), &format!("van-{}", number % 2), commit(number));
            // As 0.1 wrote it.
            if random.random_ratio(1, 5) { Side { commits: Vec::new(), ..side } } else { side }
        });
        let state = State::from_sides(sides.collect_vec());
        let state = state.with_base(random.random_ratio(4, 5).then(|| value(random)));
        random.random_ratio(4, 5).then(|| Ok((key_of(key), state)))
    };
    version.apply(nodes, (0..keys).filter_map(state)).unwrap()
}

/// The bytes of the step, which must lead from `old` to `new` whether it is applied whole or block by block.
fn travel(nodes: &MemoryNodes, old: Version, new: Version) -> usize {
    let [old, new] = [old, new].map(|version| Mainline { version, ledger: ledger(nodes) });
    let blocks: Vec<Bytes> = step_blocks(nodes, 0, old, new).try_collect().unwrap();
    let reader = |blocks: &[Bytes]| Reader::new(Vec::from(blocks).into_iter().map(Ok));
    reader(&blocks).apply_step(nodes, old, new.id()).unwrap();
    let in_parts = blocks
        .chunks(1)
        .fold(old, |so_far, part| reader(part).apply_part(nodes, old, so_far, &|_| ()).unwrap());
    assert_eq!(in_parts.id(), new.id());
    blocks.iter().map(Bytes::len).sum()
}

#[test]
fn any_change_to_conflicts_survives_the_trip() {
    let (nodes, random) = (MemoryNodes::new(), &mut ChaCha8Rng::seed_from_u64(1));
    let mut old = Version::default();
    for keys in (1..60).chain([2 * BLOCK_KEYS as u32]) {
        let new = edited(&nodes, old, keys, random);
        travel(&nodes, old, new);
        old = new;
    }
}

#[test]
fn a_long_base_and_the_long_side_that_reads_return_are_not_sent_again() {
    const LENGTH: usize = 20_000;
    let (nodes, mut random) = (MemoryNodes::new(), ChaCha8Rng::seed_from_u64(1));
    let [base, one, other] = [(); 3].map(|()| Some(Bytes::from_iter((0..LENGTH).map(|_| random.random()))));
    let holding = |state| Version::default().apply(&nodes, [Ok((key_of(0), state))].into_iter()).unwrap();
    let sides = [Side::by(one, "van-1", commit(1)), Side::by(other, "van-0", commit(2))];
    let conflict = State::from_sides(sides).with_base(Some(base.clone()));
    let bytes = travel(&nodes, holding(State::Settled(base)), holding(conflict));
    assert!((2 * LENGTH..2 * LENGTH + 1000).contains(&bytes), "{bytes}");
}

#[test]
fn a_conflicts_key_is_not_spelled_when_it_opens_or_ends() {
    let (nodes, mut random) = (MemoryNodes::new(), ChaCha8Rng::seed_from_u64(1));
    let keys = (0..1000).map(|_| Bytes::from(random.random::<[u8; 32]>().to_vec())).sorted().collect_vec();
    let all = |state: State| {
        Version::default().apply(&nodes, keys.iter().map(|key| Ok((key.clone(), state.clone())))).unwrap()
    };
    let [base, one, other] = ["base", "one", "other"].map(|value| Some(Bytes::from(value)));
    let sides = [Side::by(one, "van-1", commit(1)), Side::by(other, "van-0", commit(2))];
    let (settled, open) =
        (all(State::Settled(base.clone())), all(State::from_sides(sides).with_base(Some(base))));
    for bytes in [travel(&nodes, settled, open), travel(&nodes, open, settled)] {
        assert!(bytes < keys.len(), "{bytes}");
    }
}

#[test]
fn a_sides_commits_go_by_their_places_in_the_ledger() {
    let nodes = MemoryNodes::new();
    let labels = [
        "van-0".into(),
        "van-1".into(),
        format!("@{}", commit(1).short()),
        format!("@{}", commit(4).short()),
    ];
    let item =
        Writers::new(&nodes, ledger(&nodes)).shorten(Item::Side(Source::After, labels.into())).unwrap();
    assert_eq!(serde_json::to_string(&item).unwrap(), r#"{"c":["a",[4,1]]}"#);
}

#[test]
fn an_entry_in_parts_travels_whole() {
    let nodes = MemoryNodes::new();
    let conflicts = Tree::EMPTY.apply(&nodes, [Ok(Edit::put("key", vec![0, 1, 7, 7]))]).unwrap();
    let (old, new) = (Version::default(), Version { conflicts, ..Version::default() });
    travel(&nodes, old, new);
    travel(&nodes, new, old);
}

#[test]
fn an_outline_that_names_what_is_not_there_is_refused() {
    let nodes = MemoryNodes::new();
    let so_far = Mainline { ledger: ledger(&nodes), ..Mainline::default() };
    let huge = format!(r#"[{{"k":[{},2]}}]"#, usize::MAX);
    let values = [r#"[{"k":[0,1]}]"#, &huge, r#"[{"s":["b",[]]}]"#, r#"[{"s":[{"o":"a"},[]]}]"#, "[[", ""];
    let values = values.into_iter().chain([r#"[{"s":[{"e":0},[]]}]"#]);
    let commits = [0, 5, 6].map(|place| format!(r#"[{{"c":["d",[{place}]]}}]"#));
    for outline in values.chain(commits.iter().map(String::as_str)) {
        let change = Difference { key: "key".into(), old: None, new: Some(outline.to_owned().into()) };
        let outlines = larch_delta::encode(&nodes, Tree::EMPTY, [Ok(change)].into_iter(), Effort::Fast);
        let as_0_1_stored_it = encode(&(outlines.map(Result::unwrap).collect_vec(), Vec::<Bytes>::new()));
        let key = Difference { key: "key".into(), old: None, new: Some(Bytes::new()) };
        let key = larch_delta::encode(&nodes, Tree::EMPTY, [Ok(key)].into_iter(), Effort::Fast);
        let block = Block {
            keys: [vec![], vec![], vec![], key.try_collect().unwrap()],
            outlines: patches::write(vec![(OPENED.into(), outline.to_owned().into())], Effort::Fast).unwrap(),
            ..Block::default()
        };
        for block in [as_0_1_stored_it, encode(&(RANKED, block))] {
            let refusal = apply(&nodes, Version::default(), so_far, [Ok(block)].into_iter()).unwrap_err();
            assert!(refusal.to_string().contains("make no sense"), "{outline}: {refusal}");
        }
    }
}
