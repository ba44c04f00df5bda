//! The generator keeps the shape on which every published figure rests.

use larch_workload::{Kind, Workload, raw_bytes};

#[test]
fn the_base_ascends_and_can_be_looked_up() {
    for kind in Kind::ALL {
        let workload = Workload::new(kind, 1_001, 7);
        let base: Vec<_> = workload.records(0..workload.keys).collect();
        assert!(base.is_sorted_by(|a, b| a.0 < b.0));
        assert!(base.iter().all(|(key, value)| workload.base_value(key).as_ref() == Some(value)));
        assert_eq!(workload.base_value(&workload.key(1_001)), None);
        assert_eq!(workload.base_value(b"parcel/"), None);
    }
}

#[test]
fn a_day_has_the_reference_mix_and_size() {
    for kind in [Kind::Scattered, Kind::Clustered] {
        let workload = Workload::new(kind, 2_000_000_000, 1);
        let day = workload.day(3, 0, 10_000, |key| workload.base_value(key));
        assert!(day.is_sorted_by(|a, b| a.key < b.key));
        let ring =
            |value: &[u8]| serde_json::from_slice::<serde_json::Value>(value).map(|v| v["ring"].clone());
        let mut counts = [0i32; 4];
        for change in &day {
            assert_ne!(change.old, change.new);
            counts[match (&change.old, &change.new) {
                (Some(old), Some(new)) => usize::from(ring(old).expect("JSON") != ring(new).expect("JSON")),
                (None, _) => 2,
                (_, None) => 3,
            }] += 1;
        }
        for (count, expected) in counts.into_iter().zip([6_000, 2_000, 1_200, 800]) {
            assert!((count - expected).abs() < 150, "{kind}: {counts:?}");
        }
        assert!((1_740_000..1_790_000).contains(&raw_bytes(&day)), "{}", raw_bytes(&day));
    }
}

#[test]
fn clustered_crews_overlap_a_little() {
    let workload = Workload::new(Kind::Clustered, 5_000_000, 1);
    let keys: std::collections::BTreeSet<_> =
        (0..20).flat_map(|van| workload.day_keys(van, 0, 1_000)).collect();
    assert!((19_000..19_950).contains(&keys.len()), "{}", keys.len());
}

#[test]
fn a_tiny_base_still_gives_a_day() {
    for kind in Kind::ALL {
        assert_eq!(Workload::new(kind, 0, 1).day(0, 0, 1_000, |_| None).len(), 12);
    }
}
