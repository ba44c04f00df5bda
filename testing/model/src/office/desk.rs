//! A file on a clerk's desk: what it showed, what has been typed into it, and what has been imported of that.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use itertools::Itertools;
use larchdb::{Bytes, Snapshot, State};

use super::errand::{Edit, LOTS};
use crate::violation::Checked;

pub const FIELDS: [&str; 2] = ["owner", "use"];

pub type Lot = &'static str;
/// A letter in each field.
pub type Record = [char; FIELDS.len()];
/// The sides of each lot. Reads give the last.
pub type Lots = BTreeMap<Lot, BTreeSet<Option<Record>>>;
/// A lot and a field.
pub type Cell = (Lot, usize);

pub fn stored(lot: &str, [owner, usage]: Record) -> String {
    format!(r#"{{"lot":"{lot}","owner":"{owner}","use":"{usage}"}}"#)
}

pub fn lots_of(snapshot: &Snapshot) -> Checked<Lots> {
    // A record that lacks a field, or has it empty, shows a question mark there. That is never stored or typed.
    let record = |value: &Option<Bytes>| {
        let text = String::from_utf8_lossy(value.as_ref()?);
        Some(FIELDS.map(|name| {
            text.split_once(&format!("\"{name}\":\""))
                .and_then(|it| it.1.chars().next().filter(char::is_ascii_alphabetic))
                .unwrap_or('?')
        }))
    };
    let sides = |lot| {
        let sides = match snapshot.state(lot)? {
            State::Settled(value) => [record(&value)].into(),
            State::Conflict(sides) => sides.iter().map(|side| record(&side.value)).collect(),
        };
        Ok((lot, sides))
    };
    LOTS.into_iter().map(sides).collect()
}

/// One import of a cell.
#[derive(Clone, Copy, Debug)]
pub struct Delivery {
    pub at: usize,
    /// `None` for a row that was removed.
    pub value: Option<char>,
    /// If the import made this very edit in a commit of its own: how often its machine had synced then.
    pub committed: Option<u64>,
    /// If the import saved anything: how many syncs the fleet had made by then.
    pub saved: Option<usize>,
}

#[derive(Clone)]
pub struct Desk {
    pub name: &'static str,
    pub exporter: usize,
    pub prefix: &'static str,
    pub shown: BTreeMap<Lot, Record>,
    pub rows: BTreeMap<Lot, Record>,
    pub columns: Vec<usize>,
    /// The columns that the export added, and each row's cells in them. A clerk leaves them alone.
    pub mark_names: Vec<String>,
    pub marks: BTreeMap<Lot, Vec<String>>,
    /// The imports of this file's edits, oldest first.
    pub delivered: BTreeMap<Cell, Vec<Delivery>>,
    /// Those of all the copies of its export.
    pub delivered_by_any: Rc<RefCell<BTreeMap<Cell, Vec<Delivery>>>>,
    /// The lots that any copy has offered an edit of, even if it was declined or undone.
    pub offered: Rc<RefCell<BTreeSet<Lot>>>,
}

impl Desk {
    pub fn of_export(text: &str, exporter: usize, prefix: &'static str, name: &'static str) -> Desk {
        let mut lines = text.lines().map(|line| line.split(',').collect_vec());
        let header = lines.next().unwrap_or_default();
        let (mut shown, mut marks) = (BTreeMap::new(), BTreeMap::new());
        let marks_in = |cells: &[&str]| {
            header
                .iter()
                .zip(cells)
                .filter(|(name, _)| name.starts_with("larch_"))
                .map(|(_, it)| it.to_string())
                .collect()
        };
        for cells in lines {
            let cell =
                |name| cells[header.iter().position(|it| *it == name).expect("an export has every field")];
            let lot = LOTS.into_iter().find(|lot| *lot == cell("lot")).expect("only these lots are written");
            shown.insert(lot, FIELDS.map(|name| cell(name).chars().next().unwrap_or('?')));
            marks.insert(lot, marks_in(&cells));
        }
        let (rows, columns, mark_names) = (shown.clone(), (0..FIELDS.len()).collect(), marks_in(&header));
        let (delivered, delivered_by_any, offered) = Default::default();
        Desk {
            name,
            exporter,
            prefix,
            shown,
            rows,
            columns,
            mark_names,
            marks,
            delivered,
            delivered_by_any,
            offered,
        }
    }

    pub fn edit(&mut self, edit: &Edit) {
        match *edit {
            Edit::Type { lots, field, value } if self.columns.contains(&field) => {
                for &lot in lots
                    .iter()
                    .filter(|lot| self.columns.len() == FIELDS.len() || self.shown.contains_key(*lot))
                {
                    self.rows.entry(lot).or_insert(self.shown.get(lot).copied().unwrap_or(['A'; 2]))[field] =
                        value;
                }
            }
            Edit::Remove { lot } => _ = self.rows.remove(lot),
            Edit::TakeBack { lots } => {
                self.rows.extend(lots.iter().filter_map(|&lot| Some((lot, *self.shown.get(lot)?))))
            }
            // A row that is added needs every column.
            Edit::DropColumn { field }
                if self.columns.len() > 1 && self.rows.keys().all(|it| self.shown.contains_key(it)) =>
            {
                self.columns.retain(|it| *it != field);
            }
            _ => {}
        }
    }

    pub fn text(&self) -> String {
        let names =
            self.columns.iter().map(|&field| FIELDS[field]).chain(self.mark_names.iter().map(|it| &it[..]));
        let row = |(lot, record): (&Lot, &Record)| {
            let marks =
                self.marks.get(lot).cloned().unwrap_or_else(|| vec![String::new(); self.mark_names.len()]);
            format!(
                "{lot},{}\n",
                self.columns
                    .iter()
                    .map(|&field| record[field].to_string().replace('?', ""))
                    .chain(marks)
                    .format(",")
            )
        };
        format!("lot,{}\n{}", names.format(","), self.rows.iter().map(row).format(""))
    }
}
