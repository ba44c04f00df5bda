//! A range of seeds as several tests, so that they can run side by side. The simulator's tests use this too.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::time::UNIX_EPOCH;
use std::{fs, io};

/// Makes a module with a test for each part. `play` gives what happened in a seed, and `check` gets that of all parts.
macro_rules! in_parts {
    ($name:ident, $seeds:expr, $play:expr, $check:expr, $($part:ident)*) => {
        mod $name {
            use super::*;

            const PARTS: &[&str] = &[$(stringify!($part)),*];

            $(#[test]
            fn $part() {
                let happened = crate::parts::share($seeds, PARTS, stringify!($part)).flat_map($play).collect();
                crate::parts::pool(module_path!(), PARTS, stringify!($part), happened).unwrap().inspect($check);
            })*
        }
    };
}
pub(crate) use in_parts;

pub fn share(seeds: Range<u64>, parts: &[&str], part: &str) -> impl Iterator<Item = u64> {
    seeds.skip(parts.iter().take_while(|it| **it != part).count()).step_by(parts.len())
}

/// Parts may be processes of their own, so each leaves its `lines` in a file. The last of this build to end gets all.
pub fn pool(
    name: &str,
    parts: &[&str],
    part: &str,
    lines: BTreeSet<String>,
) -> io::Result<Option<BTreeSet<String>>> {
    let built =
        std::env::current_exe()?.metadata()?.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default();
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("{name}-{}", built.as_nanos()));
    let draft = folder.join(format!("{part}.draft"));
    fs::create_dir_all(&folder)?;
    fs::write(&draft, Vec::from_iter(lines).join("\n"))?;
    fs::rename(draft, folder.join(part))?;
    let all: Option<Vec<_>> = parts.iter().map(|part| fs::read_to_string(folder.join(part)).ok()).collect();
    Ok(all.map(|all| all.iter().flat_map(|text| text.lines()).map(String::from).collect()))
}
