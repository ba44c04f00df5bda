//! The records that a working copy's rows were made from.
//!
//! A refresh keeps those that it replaces. A script may still hold the old rows, and write them back with more edits.

use std::ops::RangeInclusive;

use bytes::Bytes;
use rusqlite::{Connection, OptionalExtension, Params, params};

use crate::Result;

#[derive(Clone)]
pub struct Base {
    pub id: i64,
    pub key: String,
    /// The number of its row, when that was last written.
    pub fid: Option<i64>,
    /// The first generation that showed it.
    pub since: i64,
    /// The first generation that no longer showed it.
    pub until: Option<i64>,
    /// There is none for a new row that is not saved yet, or once the row's deletion is.
    pub value: Option<Bytes>,
}

impl Base {
    pub fn bytes(&self) -> usize {
        self.value.as_ref().map_or(0, Bytes::len)
    }
}

/// What a base was until a check-in saved an edit of it.
pub struct Earlier {
    /// That of the file at that check-in.
    pub generation: i64,
    /// If not, a program had written the whole layer.
    pub was_edited_in_place: bool,
    pub value: Option<Bytes>,
}

#[derive(Clone, Copy)]
pub struct Bases<'a>(pub &'a Connection);

impl Bases<'_> {
    pub fn index(self) -> Result<()> {
        Ok(self.0.execute_batch(
            "CREATE INDEX gpkg_larch_bases_key ON gpkg_larch_bases (key);
             CREATE INDEX gpkg_larch_bases_fid ON gpkg_larch_bases (fid)",
        )?)
    }

    pub fn add(
        self,
        least_id: i64,
        key: &str,
        value: Option<&[u8]>,
        fid: Option<i64>,
        (since, until): (i64, Option<i64>),
    ) -> Result<i64> {
        let mut insert = self.0.prepare_cached("INSERT INTO gpkg_larch_bases VALUES (?, ?, ?, ?, ?, ?)")?;
        Ok(insert.insert(params![
            least_id.max(self.highest_id()?.saturating_add(1)),
            key,
            fid,
            since,
            until,
            value
        ])?)
    }

    /// Lends the bases that meet `condition` to `read`.
    fn select<T>(
        self,
        condition: &str,
        values: impl Params,
        read: impl FnOnce(&mut dyn Iterator<Item = Base>) -> T,
    ) -> Result<T> {
        let select =
            format!("SELECT id, key, fid, since, until, value FROM gpkg_larch_bases WHERE {condition}");
        let mut select = self.0.prepare_cached(&select)?;
        let bases = select.query_map(values, |row| {
            let (id, key, fid, since, until, value): (_, _, _, _, _, Option<Vec<u8>>) = row.try_into()?;
            Ok(Base { id, key, fid, since, until, value: value.map(Bytes::from) })
        })?;
        Ok(itertools::process_results(bases, |mut bases| read(&mut bases))?)
    }

    pub fn by_id(self, id: i64) -> Result<Option<Base>> {
        self.select("id = ?", [id], |found| found.next())
    }

    pub fn current(self, key: &str) -> Result<Option<Base>> {
        self.select("key = ? AND until ISNULL ORDER BY id DESC", [key], |found| found.next())
    }

    /// The first that any of these generations had.
    pub fn first_in(self, key: &str, generations: RangeInclusive<i64>) -> Result<Option<Base>> {
        let condition =
            "key = ?1 AND since <= ?3 AND (until ISNULL OR until > ?2) ORDER BY max(since, ?2), id DESC";
        self.select(condition, params![key, generations.start(), generations.end()], |found| found.next())
    }

    /// Whether a current one has that number for its row.
    pub fn have_fid(self, fid: i64) -> Result<bool> {
        self.select("fid = ? AND until ISNULL", [fid], |found| found.next().is_some())
    }

    /// The keys that check-ins have saved in this generation. No refresh has followed, so each was cut short.
    pub fn saved_in(self, generation: i64) -> Result<Vec<String>> {
        let condition = "id IN (SELECT base FROM gpkg_larch_earlier WHERE generation = ?)";
        self.select(condition, [generation], |found| found.map(|base| base.key).collect())
    }

    /// What a base was before each saved edit of it, oldest first.
    pub fn earlier(self, id: i64) -> Result<Vec<Earlier>> {
        let select =
            "SELECT generation, in_place, value FROM gpkg_larch_earlier WHERE base = ? ORDER BY rowid";
        let mut select = self.0.prepare_cached(select)?;
        let all = select.query_and_then([id], |row| {
            let (generation, was_edited_in_place, value): (_, _, Option<Vec<u8>>) = row.try_into()?;
            Ok(Earlier { generation, was_edited_in_place, value: value.map(Bytes::from) })
        })?;
        all.collect()
    }

    pub fn note_lineage(self, id: i64, changes: &[String]) -> Result<()> {
        if !changes.is_empty() {
            self.0
                .prepare_cached("REPLACE INTO gpkg_larch_lineages VALUES (?, ?)")?
                .execute((id, changes.join(" ")))?;
        }
        Ok(())
    }

    pub fn lineage(self, id: i64) -> Result<Vec<String>> {
        let mut select = self.0.prepare_cached("SELECT ids FROM gpkg_larch_lineages WHERE base = ?")?;
        let ids: Option<String> = select.query_row([id], |row| row.get(0)).optional()?;
        Ok(ids.unwrap_or_default().split_whitespace().map(String::from).collect())
    }

    pub fn highest_id(self) -> Result<i64> {
        let mut select = self.0.prepare_cached("SELECT ifnull(max(id), 0) FROM gpkg_larch_bases")?;
        Ok(select.query_row([], |row| row.get(0))?)
    }

    /// Lends the current ones, in order of key.
    pub fn all<T>(self, read: impl FnOnce(&mut dyn Iterator<Item = Base>) -> T) -> Result<T> {
        self.select("until ISNULL ORDER BY key", [], read)
    }

    /// The keys that have had one, and have none now.
    pub fn gone(self) -> Result<Vec<String>> {
        let select = "SELECT key FROM gpkg_larch_bases GROUP BY key HAVING count(until) = count(*)";
        self.0.prepare(select)?.query_and_then([], |row| Ok(row.get(0)?))?.collect()
    }

    pub fn last(self) -> Result<Option<Base>> {
        self.select("until ISNULL ORDER BY key DESC", [], |found| found.next())
    }

    /// The current keys at either end, for as long as they are `wanted`.
    pub fn outermost(self, wanted: impl Fn(&String) -> bool) -> Result<Vec<String>> {
        let mut keys = Vec::new();
        for order in ["until ISNULL ORDER BY key", "until ISNULL ORDER BY key DESC"] {
            self.select(order, [], |bases| keys.extend(bases.map(|base| base.key).take_while(&wanted)))?;
        }
        Ok(keys)
    }

    /// The keys whose rows the triggers have listed.
    pub fn touched(self) -> Result<Vec<String>> {
        self.select("until ISNULL AND fid IN gpkg_larch_touched", [], |found| {
            found.map(|base| base.key).collect()
        })
    }

    /// Whether there are that many current records.
    pub fn number_at_least(self, count: usize) -> Result<bool> {
        self.select("until ISNULL AND value NOTNULL", [], |found| found.take(count).count() == count)
    }

    pub fn highest_fid(self) -> Result<i64> {
        Ok(self.0.query_row("SELECT ifnull(max(fid), 0) FROM gpkg_larch_bases", [], |row| row.get(0))?)
    }

    pub fn retire(self, id: i64, generation: i64) -> Result<()> {
        self.0
            .prepare_cached("UPDATE gpkg_larch_bases SET until = ? WHERE id = ?")?
            .execute([generation, id])?;
        Ok(())
    }

    pub fn intend(self, id: i64, value: Option<&[u8]>) -> Result<()> {
        self.0.prepare_cached("INSERT INTO gpkg_larch_intents VALUES (?, ?)")?.execute(params![id, value])?;
        Ok(())
    }

    pub fn intents(self) -> Result<Vec<(String, Option<Vec<u8>>)>> {
        let select =
            "SELECT key, intent.value FROM gpkg_larch_intents AS intent JOIN gpkg_larch_bases ON base = id";
        self.0.prepare(select)?.query_and_then([], |row| Ok(row.try_into()?))?.collect()
    }

    pub fn take_in_intents(self, generation: i64, in_place: bool) -> Result<()> {
        self.0.execute(
            "INSERT INTO gpkg_larch_earlier SELECT id, ?, ?, value FROM gpkg_larch_bases
             WHERE id IN (SELECT base FROM gpkg_larch_intents)",
            params![generation, in_place],
        )?;
        Ok(self.0.execute_batch(
            "UPDATE gpkg_larch_bases SET value = (SELECT value FROM gpkg_larch_intents WHERE base = id)
             WHERE id IN (SELECT base FROM gpkg_larch_intents)",
        )?)
    }

    pub fn forget_intents(self) -> Result<()> {
        Ok(self.0.execute_batch("DELETE FROM gpkg_larch_intents")?)
    }
}
