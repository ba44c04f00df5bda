//! A record keeps its shape however often crews edit it.

use larch_workload::{Kind, Workload};

/// Every value that 200 nights leave at each of a few keys.
fn values(kind: Kind) -> Vec<Vec<u8>> {
    let workload = Workload::new(kind, 20, 3);
    let mut values = Vec::new();
    for (key, value) in workload.records(0..20) {
        let mut held = Some(value);
        for night in 0..200 {
            let new = workload.edit(0, night, &key, held.as_deref());
            assert_ne!(new, held, "{kind}");
            values.extend(std::mem::replace(&mut held, new));
        }
    }
    values
}

#[test]
fn sizes_stay_as_named() {
    assert!(values(Kind::Tiny).iter().all(|value| value.len() == 20));
    assert!(values(Kind::Large).iter().all(|value| (3_000..5_000).contains(&value.len())));
}

#[test]
fn polygons_stay_closed_and_counted() {
    for value in values(Kind::Wkb) {
        let (count, points) = value[9..].split_first_chunk().expect("a count");
        assert_eq!(points.len(), 16 * u32::from_le_bytes(*count) as usize);
        assert_eq!(points[..16], points[points.len() - 16..]);
    }
}

#[test]
fn features_stay_json_with_a_closed_ring() {
    for value in values(Kind::Features) {
        let feature: serde_json::Value = serde_json::from_slice(&value).expect("JSON");
        let ring = feature["geometry"]["coordinates"][0].as_array().expect("a ring");
        assert!(ring.len() >= 5 && ring.first() == ring.last(), "{feature}");
    }
}

#[test]
fn text_stays_text() {
    for kind in [Kind::Text, Kind::Titles] {
        assert!(values(kind).iter().all(|value| value.is_ascii()));
    }
}
