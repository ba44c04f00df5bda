//! A layer's spatial index, packed from the bottom up. Inserting its rows one by one would take most of a checkout's
//! time. The layout of nodes is part of SQLite's file format, and is described at the top of its `rtree.c`.

use rusqlite::{Connection, params};

use crate::layer::quote;
use crate::{Bounds, Result};

const NODE_HEADER: usize = 4;
const ENTRY_BYTES: usize = 24;
const ROOT: i64 = 1;

/// A row or a node, with its lowest and highest x, and then y.
#[derive(Clone, Copy)]
pub struct Entry(i64, [f32; 4]);

impl Entry {
    pub fn new(fid: i64, Bounds { low, high }: Bounds) -> Entry {
        let down = |exact: f64| {
            if f64::from(exact as f32) > exact { (exact as f32).next_down() } else { exact as f32 }
        };
        Entry(fid, [down(low[0]), -down(-high[0]), down(low[1]), -down(-high[1])])
    }
}

/// Makes the index of `layer`, and the triggers by which the standard keeps it up to date.
pub fn create(file: &Connection, layer: &str, entries: Vec<Entry>) -> Result<()> {
    let named = |ending: &str| quote(&format!("rtree_{layer}_geom{ending}"));
    let (table, index) = (quote(layer), named(""));
    file.execute_batch(&format!("CREATE VIRTUAL TABLE {index} USING rtree(id, minx, maxx, miny, maxy)"))?;
    pack(file, &named, entries)?;
    let add = format!(
        "INSERT OR REPLACE INTO {index} VALUES \
         (NEW.fid, ST_MinX(NEW.geom), ST_MaxX(NEW.geom), ST_MinY(NEW.geom), ST_MaxY(NEW.geom));"
    );
    let remove = |ids| format!("DELETE FROM {index} WHERE id IN ({ids});");
    let (has, lacks) =
        ("(NEW.geom NOTNULL AND NOT ST_IsEmpty(NEW.geom))", "(NEW.geom ISNULL OR ST_IsEmpty(NEW.geom))");
    for (name, event, condition, action) in [
        ("_insert", "INSERT", has.into(), add.clone()),
        ("_update1", "UPDATE OF geom", format!("OLD.fid = NEW.fid AND {has}"), add.clone()),
        ("_update2", "UPDATE OF geom", format!("OLD.fid = NEW.fid AND {lacks}"), remove("OLD.fid")),
        ("_update3", "UPDATE", format!("OLD.fid != NEW.fid AND {has}"), remove("OLD.fid") + &add),
        ("_update4", "UPDATE", format!("OLD.fid != NEW.fid AND {lacks}"), remove("OLD.fid, NEW.fid")),
        ("_delete", "DELETE", "OLD.geom NOTNULL".into(), remove("OLD.fid")),
    ] {
        let name = named(name);
        file.execute_batch(&format!(
            "CREATE TRIGGER {name} AFTER {event} ON {table} WHEN {condition} BEGIN {action} END"
        ))?;
    }
    file.execute(
        "INSERT INTO gpkg_extensions VALUES \
         (?, 'geom', 'gpkg_rtree_index', 'http://www.geopackage.org/spec120/#extension_rtree', 'write-only')",
        [layer],
    )?;
    Ok(())
}

fn pack(file: &Connection, named: &dyn Fn(&str) -> String, mut level: Vec<Entry>) -> Result<()> {
    let nodes = named("_node");
    let size: u32 = file.query_row(&format!("SELECT length(data) FROM {nodes}"), [], |row| row.get(0))?;
    let fanout = (size as usize - NODE_HEADER) / ENTRY_BYTES;
    let mut insert = file.prepare(&format!("INSERT OR REPLACE INTO {nodes} VALUES (?, ?)"))?;
    let mut last_node = ROOT;
    for height in 0u16.. {
        let is_root = level.len() <= fanout;
        tile(&mut level, fanout);
        let (mut above, mut homes) = (Vec::new(), Vec::with_capacity(level.len()));
        for entries in level.chunks(fanout) {
            last_node = if is_root { ROOT } else { last_node + 1 };
            let mut node =
                [if is_root { height } else { 0 }, entries.len() as u16].map(u16::to_be_bytes).concat();
            let mut all = entries[0].1;
            for &Entry(id, edges) in entries {
                node.extend(id.to_be_bytes());
                node.extend(edges.map(f32::to_be_bytes).as_flattened());
                all =
                    [all[0].min(edges[0]), all[1].max(edges[1]), all[2].min(edges[2]), all[3].max(edges[3])];
                homes.push((id, last_node));
            }
            node.resize(size as usize, 0);
            insert.execute(params![last_node, node])?;
            above.push(Entry(last_node, all));
        }
        homes.sort_unstable();
        let table = named(if height == 0 { "_rowid" } else { "_parent" });
        let mut insert = file.prepare(&format!("INSERT INTO {table} VALUES (?, ?)"))?;
        homes.into_iter().try_for_each(|home| insert.execute(home).map(drop))?;
        if is_root {
            break;
        }
        level = above;
    }
    Ok(())
}

/// Sorts into strips by x, and each strip by y, so that each run of `fanout` entries is compact.
fn tile(entries: &mut [Entry], fanout: usize) {
    let by =
        |at: usize| move |a: &Entry, b: &Entry| (a.1[at] + a.1[at + 1]).total_cmp(&(b.1[at] + b.1[at + 1]));
    let strip = (entries.len().div_ceil(fanout).isqrt() + 1) * fanout;
    entries.sort_unstable_by(by(0));
    entries.chunks_mut(strip).for_each(|strip| strip.sort_unstable_by(by(2)));
}
