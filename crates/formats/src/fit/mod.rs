//! Lays the records of a file over those that are stored.
//!
//! A file that comes back from another program is spelt that program's way, and may lack columns. So a
//! field that still shows what is stored changes nothing, and an edited one takes the type of its column.

mod cell;
mod change;
mod ids;
mod lay;
mod merge;
mod place;
mod receipt;
mod restore;
mod shape;
pub(crate) mod value;
mod whole;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use bytes::Bytes;
use itertools::Itertools;

pub use cell::edit_in_a_layer;
pub use ids::{is_respellable_id, lookalike_keys, respelt_from};
pub use merge::{Merged, merge};
pub use place::{OUTLINES, Place};
pub use receipt::{Edits, Receipt, Sifted};
pub use shape::Shape;
pub use whole::WholeValues;

use crate::error::excerpt;
use crate::json::{Object, Record, quoted};
use crate::key::{KeyPattern, column_name, is_unfit_for_a_header};
use crate::marks::{mark_named, needs_underscore};
use crate::spelling::date::Orders;
use crate::{Error, Marks, Result};

/// The one rule by which a record from a file is laid over the stored one.
#[derive(Clone, Debug)]
pub struct Overlay {
    pub(crate) key: KeyPattern,
    /// What messages call a row.
    pub(crate) unit: &'static str,
    /// Some feature's geometry is no geometry.
    pub(crate) has_broken_geometry: bool,
    /// The records are rows of a table, in which everything is text.
    pub(crate) is_table: bool,
    /// They are, or were exported as such and converted.
    pub(crate) was_table: bool,
    /// The fields that any record of the file has. A geometry counts if one is not null.
    pub(crate) columns: BTreeSet<String>,
    /// Those that hold a number or a truth in some record, so that no program has made them all text.
    pub(crate) typed_columns: BTreeSet<String>,
    /// Those that hold a single value in some stamped record, so that no program has made them all lists.
    pub(crate) unlisted_columns: BTreeSet<String>,
    /// For the columns that show how their dates are written.
    pub(crate) date_orders: BTreeMap<String, Orders>,
    /// Some of the records were exported as a GeoPackage, or as GeoJSON. A stamp does not say which.
    pub(crate) was_layer: bool,
    /// The columns that such an export renamed, each with its field.
    pub(crate) renamed: BTreeMap<String, String>,
    /// A column that is only the rows' numbers, unless the table has such a field.
    pub row_numbers: Option<String>,
}

/// A file's record, laid over a stored one.
pub struct Laid {
    /// The value to store. It is the stored one unless something was edited.
    pub value: Bytes,
    /// The cells that differ and yet were taken for no edit.
    pub respelt: Vec<Respelt>,
}

/// A cell that was taken for another program's spelling of the stored value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Respelt {
    /// Its record's key.
    pub key: Bytes,
    /// Its field.
    pub field: String,
    /// The start of the stored text.
    pub stored: String,
    /// The start of the file's.
    pub found: String,
    /// It is a malformed geometry that the file drops or closes, as a person may have done too.
    pub is_repair: bool,
}

impl fmt::Display for Respelt {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Respelt { key, field, stored, found, .. } = self;
        write!(
            out,
            "{:?}: {field:?} stays {stored:?}, where the file has {found:?}",
            String::from_utf8_lossy(key)
        )
    }
}

impl Overlay {
    /// Whether rows must be laid even when nothing is stored. Those with a `WKT` column become features, and one with a
    /// broken geometry is refused.
    pub fn judges_new_rows(&self) -> bool {
        self.has_broken_geometry || (self.is_table && self.columns.iter().any(|name| lay::is_wkt(name)))
    }

    /// The same rule for a table of that `shape`. A GeoPackage export puts underscores before the names that no column
    /// may have, and a converted file no longer says which those were.
    pub fn for_table(&self, shape: &Shape) -> Overlay {
        let mut fitted = self.clone();
        let is_stored = |name: &str| shape.field(name).is_some();
        let is_unfit = |name: &str| {
            needs_underscore(name)
                || shape.field_names().any(|it| it != name && it.eq_ignore_ascii_case(name))
        };
        let unknown = self.columns.iter().filter(|name| self.was_layer && !is_stored(name));
        for column in unknown {
            // Each field in the chain is shown by the column with one more underscore.
            let (mut chain, mut name) = (vec![&column[..]], &column[..]);
            while let Some(shorter) = name.strip_prefix('_') {
                name = shorter;
                chain.extend(is_stored(name).then_some(name));
                // A program may have added its own `fid`.
                if is_stored(name) && is_unfit(name) && (!self.columns.contains(name) || name == "fid") {
                    fitted
                        .renamed
                        .extend(chain.iter().tuple_windows().map(|(a, b)| (a.to_string(), b.to_string())));
                    break;
                }
            }
        }
        for names in [&mut fitted.columns, &mut fitted.typed_columns, &mut fitted.unlisted_columns] {
            *names = names.iter().map(|name| fitted.renamed.get(name).unwrap_or(name).clone()).collect();
        }
        fitted
    }

    /// Whether keys are made of more than one field's text.
    pub fn has_key_parts(&self) -> bool {
        !self.key.is_one_field()
    }

    /// Lays the file's record `row` over the one that is `stored`. A new one takes its types from the `shape` of its
    /// table, and its coordinate system from that of the `adjacent` records.
    ///
    /// A file that `is_edition` stands for the whole record, so a field that it has no column for is dropped.
    pub fn lay(
        &self,
        key: &[u8],
        (row, marks): (&Bytes, &Marks),
        stored: Option<&Bytes>,
        [shape, adjacent]: [&Shape; 2],
        is_edition: bool,
    ) -> Result<Laid> {
        let as_it_is = || Ok(Laid { value: row.clone(), respelt: Vec::new() });
        if stored == Some(row) || (shape.is_empty() && stored.is_none() && !self.judges_new_rows()) {
            return as_it_is();
        }
        let Some(mut record) = Record::parse(row) else { return as_it_is() };
        let cells = self.renamed.iter().map(|(column, field)| (field, record.fields.remove(&column[..])));
        for (field, json) in cells.collect_vec() {
            record.fields.remove(&field[..]);
            record.fields.extend(json.map(|json| (field.clone().into(), json)));
        }
        let refusal = |problem| {
            Error::File(format!("{} {}: the record {:?}: {problem}", self.unit, marks.row, excerpt(key)))
        };
        let mut laying =
            lay::Laying { overlay: self, shape, adjacent, key, marks, is_edition, respelt: Vec::new() };
        let value =
            match laying.lay(record, stored.and_then(|value| Record::parse(value))).map_err(refusal)? {
                Some(laid) => {
                    let json = laid.into_json();
                    Object::parse(json.as_bytes())
                        .map_err(|error| refusal(format!("it would not be JSON: {error}")))?;
                    json.into()
                }
                None => stored.unwrap_or(row).clone(),
            };
        Ok(Laid { value, respelt: laying.respelt })
    }

    /// The stored fields that the file has no column for.
    pub fn absent_columns<'a>(&self, shape: &'a Shape) -> Vec<&'a str> {
        shape.field_names().filter(|name| !self.has_column(name) && mark_named(name).is_none()).collect()
    }

    /// The `stored` record with only the fields that the file has no column for. `None` if there are none.
    pub fn unshown_part(&self, stored: &[u8]) -> Option<Bytes> {
        let mut record = Record::parse(stored)?;
        record.fields.retain(|name, _| !self.has_column(name));
        (!record.fields.is_empty()).then(|| record.into_json().into())
    }

    fn has_column(&self, name: &str) -> bool {
        mark_named(name).is_none()
            && (self.columns.contains(name)
                || self.columns.contains(&*column_name(name))
                || self.has_in_quotes(name))
    }

    fn has_in_quotes(&self, field: &str) -> bool {
        is_unfit_for_a_header(field) && self.columns.contains(&quoted(field))
    }

    /// Whether a header shows the `stored` field under that `name`.
    fn shows_as(&self, stored: &str, name: &str) -> bool {
        column_name(stored) == column_name(name) && !self.has_in_quotes(stored) && !self.has_in_quotes(name)
    }
}
