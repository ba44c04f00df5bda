//! No one value makes the encoder work out of proportion. Work is counted, since a clock would judge the machine.
#![allow(clippy::unwrap_used)]

use std::cell::Cell;

use bytes::Bytes;
use itertools::Itertools;
use larch_tree::{Difference, MemoryNodes, Tree};
use larch_workload::Random;

use crate::{Effort, decode, encode};

// A lone block is encoded on the caller's thread.
thread_local! {
    /// Old vertices that were tried as the source of a new one.
    pub static VERTICES_TRIED: Cell<usize> = const { Cell::new(0) };
    /// Bytes that zstd's best search was given.
    pub static BYTES_SEARCHED: Cell<usize> = const { Cell::new(0) };
}

/// The encoded size of these new values, which must come back.
fn send(values: impl IntoIterator<Item = Vec<u8>>) -> usize {
    let insert = |(key, value): (u8, Vec<u8>)| Difference {
        key: vec![key].into(),
        old: None,
        new: Some(value.into()),
    };
    let (nodes, changes) = (MemoryNodes::new(), (0..).zip(values).map(insert).collect_vec());
    let blocks = encode(&nodes, Tree::EMPTY, changes.iter().cloned().map(Ok), Effort::Strong);
    let blocks: Vec<Bytes> = blocks.try_collect().unwrap();
    let decoded = decode(&nodes, Tree::EMPTY, blocks.iter().cloned().map(Ok));
    assert!(decoded.map(Result::unwrap).eq(changes));
    blocks.iter().map(Bytes::len).sum()
}

#[test]
fn a_series_ten_times_as_long_is_about_ten_times_the_work() {
    let mut random = Random::new(1);
    let [short, long] = [800, 8000].map(|length| {
        let series = |start: f32| {
            let walk = |height: &f32| Some(height + (random.bits() % 2001) as f32 / 1e6 - 0.001);
            std::iter::successors(Some(start), walk).take(length).flat_map(f32::to_le_bytes).collect()
        };
        send([100.0, 100.5, 101.0].map(series));
        VERTICES_TRIED.take()
    });
    assert!(short > 0 && long < 15 * short, "{short} grew to {long}");
}

#[test]
fn a_long_text_is_compressed_without_the_slowest_search() {
    let mut random = Random::new(1);
    let [short, long] = [300_000, 3_000_000].map(|length| {
        let digits = std::iter::repeat_with(|| format!("{:016x}", random.bits()).into_bytes());
        assert!(send([digits.flatten().take(length).collect()]) < length * 6 / 10);
        BYTES_SEARCHED.take()
    });
    assert!(short > 0 && long <= short, "{short} grew to {long}");
}

#[test]
fn long_outlines_get_the_slowest_search_once() {
    let (mut random, mut place) = (Random::new(1), [711_000_000, 423_600_000]);
    let outlines = [(); 12].map(|()| {
        let vertices = (0..4000).map(|_| {
            place = place.map(|it| it + random.below(1000) - 500);
            format!("[-0.{},0.{}],", place[0], place[1])
        });
        vertices.collect::<String>().into_bytes()
    });
    let length: usize = outlines.iter().map(Vec::len).sum();
    assert!(send(outlines) < length / 3);
    let searched = BYTES_SEARCHED.take();
    assert!((length / 4..length + length / 8).contains(&searched), "{searched} of {length}");
}

#[test]
fn many_random_ids_are_compressed_without_the_slowest_search() {
    let mut random = Random::new(1);
    let mut text = || (0..500).flat_map(|_| format!("{:016x}", random.bits()).into_bytes()).collect_vec();
    let length = 250 * text().len();
    assert!(send((0..250).map(|_| text())) < length * 51 / 100);
    assert!(BYTES_SEARCHED.take() < length / 8);
}
