//! Prints the size and time of each effort beside zstd -19, and checks every round trip.
//!
//! `cargo run --release -p larch-delta --example table -- [WORDS_IN_A_ROW] [OLD NEW]`
//!
//! The words may be several, with `|` between. OLD and NEW add the row "editions": they are two
//! GeoJSON files of Cambridge parcels, or two folders.
//!
//! Everything runs on one thread, so times are processor time. They include reading the base.

#[path = "../tests/support/mod.rs"]
mod support;

use std::io::Write;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use larch_delta::Effort;
use larch_workload::Kind;
use support::{Case, Entries, assorted, formats, held_out, land, ranges, records, repeats};

const EDITS: usize = 10_000;

type Form = fn(&[u8]) -> Option<Vec<u8>>;
type Row = (String, Box<dyn Fn() -> Result<Case> + Sync>);

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let mut rows = rows();
    if let [_, old, new] = &arguments[..] {
        rows.extend(editions(&edition(old.as_ref())?, &edition(new.as_ref())?));
    }
    let filters = arguments.first().map_or("", String::as_str);
    let one_thread = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
    println!(
        "| Change | Edits | Raw bytes | zstd -19 | With old values | Fast | Strong | Strong, bytes | Fast, µs | Strong, µs |"
    );
    println!("|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|");
    for (name, make) in rows.iter().filter(|(name, _)| filters.split('|').any(|words| name.contains(words))) {
        let case = make()?;
        one_thread.install(|| print_row(name, &case))?;
    }
    Ok(())
}

/// The change between two editions, in each form that their values can take.
fn editions(old: &Entries, new: &Entries) -> Vec<Row> {
    let forms: [(&str, Form); 3] = [
        ("", |value| Some(value.into())),
        (" as WKB", |feature| Some(as_wkb(feature)?.1)),
        (" as properties and WKB", |feature| {
            as_wkb(feature).map(|(properties, wkb)| [properties, wkb].concat())
        }),
    ];
    let mut rows: Vec<Row> = Vec::new();
    for (name, form) in forms {
        let convert = |entries: &Entries| -> Entries {
            entries.iter().filter_map(|(key, value)| Some((key.clone(), form(value)?))).collect()
        };
        let (old, new, imported) = (convert(old), convert(new), convert(new));
        if !new.is_empty() {
            rows.push((format!("editions{name}"), Box::new(move || Case::between(old.clone(), &new))));
            rows.push((
                format!("an edition restored{name}"),
                Box::new(move || Case::between(Entries::new(), &imported)),
            ));
        }
    }
    rows
}

/// A feature's properties as they are written, and its polygon or polygons as WKB.
fn as_wkb(line: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
    let feature: serde_json::Value = serde_json::from_slice(line).ok()?;
    let properties =
        str::from_utf8(line).ok()?.split_once(r#""properties":"#)?.1.split_once(r#","geometry""#)?.0;
    let coordinates = &feature["geometry"]["coordinates"];
    let wkb = match serde_json::from_value::<Vec<land::Ring>>(coordinates.clone()) {
        Ok(rings) => land::wkb(&rings, false),
        Err(_) => {
            let polygons: Vec<Vec<land::Ring>> = serde_json::from_value(coordinates.clone()).ok()?;
            let header = [1, 6, 0, 0, 0].into_iter().chain((polygons.len() as u32).to_le_bytes());
            header.chain(polygons.iter().flat_map(|rings| land::wkb(rings, false))).collect()
        }
    };
    Some((properties.into(), wkb))
}

fn rows() -> Vec<Row> {
    let mut rows: Vec<Row> = Vec::new();
    let mut add = |name: &str, make| rows.push((name.into(), make));
    for (kind, sizes) in [
        (Kind::Scattered, &[1, 10, 100, 1000, 10_000, 250_000][..]),
        (Kind::Clustered, &[1000, 10_000, 250_000]),
        (Kind::Opaque, &[10_000]),
        (Kind::Short, &[10_000]),
        (Kind::RandomKeys, &[10_000]),
        (Kind::Text, &[10_000]),
        (Kind::Wkb, &[10_000]),
        (Kind::Tiny, &[10_000]),
        (Kind::Large, &[2000]),
    ] {
        for &edits in sizes {
            add(&format!("{} ({edits})", kind.name()), Box::new(move || ranges::reference(kind, edits)));
        }
    }
    for (name, records) in [
        ("JSON", records::JSON),
        ("JSON, random keys", records::JSON_RANDOM_KEYS),
        ("CSV", records::CSV),
        ("CSV, 1 KiB keys", records::CSV_LONG_KEYS),
        ("packed binary", records::PACKED),
        ("random keys and values", records::RANDOM),
    ] {
        add(name, Box::new(move || records.case(EDITS)));
    }
    add("range deleted", Box::new(|| ranges::range_leaves(100_000, None)));
    add("range moved to lower keys", Box::new(|| ranges::range_leaves(100_000, Some("archive"))));
    add("range moved to higher keys", Box::new(|| ranges::range_leaves(100_000, Some("sold"))));
    add("a million moved to lower keys", Box::new(|| ranges::range_leaves(1_000_000, Some("archive"))));
    add(
        "range moved, with its keys in its values",
        Box::new(|| ranges::range_is_renamed(100_000, "archive")),
    );
    add("range copied", Box::new(|| ranges::range_is_copied(100_000)));
    add("rows shifted by one key", Box::new(|| ranges::rows_shift(100_000)));
    add("wipe", Box::new(|| ranges::wipe(50_000)));
    add("restore, or an empty base", Box::new(|| ranges::restore(50_000)));
    add("small edit in a 64 MiB value", Box::new(|| ranges::large_value(64 << 20)));
    for (name, records) in assorted::SHAPES.into_iter().chain(formats::SHAPES).chain(land::SHAPES) {
        add(name, Box::new(move || records.case(EDITS)));
    }
    for (name, records) in held_out::SHAPES {
        add(name, Box::new(move || records.case(EDITS)));
    }
    for (name, notation) in land::NOTATIONS {
        add(&format!("resurveyed: {name}"), Box::new(move || land::resurvey(EDITS as u64, notation)));
    }
    add("lots split and merged", Box::new(|| land::splits_and_mergers(EDITS as u64)));
    add("attachments passed on", Box::new(|| repeats::attachments_passed_on(5000)));
    for kind in Kind::HELD_OUT {
        add(&format!("held out: {kind}"), Box::new(move || ranges::reference(kind, EDITS)));
    }
    for (name, records, count) in repeats::SHAPES {
        add(&format!("imported: {name}"), Box::new(move || records.import(count)));
    }
    rows
}

fn print_row(name: &str, case: &Case) -> Result<()> {
    let (raw, edits) = (case.raw(), case.changes.len());
    let ratio = |bytes: usize| bytes as f64 / raw.len() as f64;
    let zstd = ratio(zstd::bulk::compress(&raw, 19)?.len());
    let patched = ratio(zstd_after_old_values(case, &raw)?);
    let ((fast, fast_time), (strong, strong_time)) =
        (measure(case, Effort::Fast)?, measure(case, Effort::Strong)?);
    println!(
        "| {name} | {edits} | {} | {zstd:.4} | {patched:.4} | {:.4} | {:.4} | {strong} | {fast_time} | {strong_time} |",
        raw.len(),
        ratio(fast),
        ratio(strong)
    );
    Ok(())
}

/// The size under zstd -19 with the edited keys and their old values as a prefix, which flatters it:
/// a receiver would not know those keys.
fn zstd_after_old_values(case: &Case, raw: &[u8]) -> Result<usize> {
    let old = case.changes.iter().filter_map(|change| Some([&change.key[..], change.old.as_ref()?]));
    let old = old.flatten().collect::<Vec<_>>().concat();
    let mut encoder = zstd::Encoder::with_ref_prefix(Vec::new(), 19, &old)?;
    encoder.set_pledged_src_size(Some(raw.len() as u64))?;
    encoder.window_log(27)?;
    encoder.write_all(raw)?;
    Ok(encoder.finish()?.len())
}

/// The encoded size, and the microseconds an edit to encode and to decode: the best of three runs,
/// or of fewer if they are slow.
fn measure(case: &Case, effort: Effort) -> Result<(usize, String)> {
    let (mut size, mut encoding, mut decoding) = (0, f64::MAX, f64::MAX);
    let per_edit = |start: Instant| start.elapsed().as_secs_f64() * 1e6 / case.changes.len() as f64;
    let first_start = Instant::now();
    for _ in (0..3).take_while(|_| first_start.elapsed().as_secs() < 10) {
        let start = Instant::now();
        let blocks = case.encode(effort)?;
        encoding = encoding.min(per_edit(start));
        let start = Instant::now();
        let decoded = case.decode(&blocks)?;
        decoding = decoding.min(per_edit(start));
        ensure!(decoded == case.changes, "{effort:?} decoded to another change");
        size = blocks.iter().map(|block| block.len()).sum();
    }
    Ok((size, format!("{encoding:.1} / {decoding:.1}")))
}

/// A folder's files by their paths within it, or a file's features.
fn edition(path: &Path) -> Result<Entries> {
    if !path.is_dir() {
        return features(path);
    }
    let (mut entries, mut left) = (Entries::new(), vec![path.to_owned()]);
    while let Some(next) = left.pop() {
        if next.is_dir() {
            left.extend(next.read_dir()?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?);
        } else {
            entries.insert(
                next.strip_prefix(path)?.as_os_str().as_encoded_bytes().into(),
                std::fs::read(&next)?,
            );
        }
    }
    Ok(entries)
}

/// The features of a GeoJSON file that has one to a line, by their property `ML`. The last one wins.
fn features(path: &Path) -> Result<Entries> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let entry = |line: &str| {
        let feature: serde_json::Value = serde_json::from_str(line).ok()?;
        Some((feature["properties"]["ML"].as_str()?.into(), line.into()))
    };
    Ok(text.lines().filter_map(|line| entry(line.trim_end_matches(','))).collect())
}
