//! Importing JSON Lines, CSV and GeoJSON: [`read`] a file, then give it to [`Branch::import_file`].

pub use larch_formats::{Error as FileError, Format, Import, Keep, ReadOptions, Totals, read};

use crate::{Branch, Error, Result, Snapshot};

/// What [`Branch::import_file`] did.
#[derive(Clone, Debug)]
pub struct Imported {
    /// The rows that were saved.
    pub rows: u64,
    /// The rows that gave way to another with the same key.
    pub repeats: u64,
    /// The records left out for having no id.
    pub skipped: u64,
    /// What was done to the file that its owner may want to know.
    pub notes: Vec<String>,
    /// The branch afterwards.
    pub saved: Snapshot,
}

impl Branch {
    /// Saves a file that has been [`read`]. With `replace`, keys that the file lacks are deleted.
    /// The rows of a CSV take the types of the records that the branch holds, and a row that only
    /// repeats a provisional value leaves its conflict open.
    /// `each_row` can report progress, or fail to call the save off.
    ///
    /// ```
    /// use larchdb::files::{ReadOptions, read};
    ///
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// let options = ReadOptions { key: Some("lot".into()), ..ReadOptions::default() };
    /// let file = read("lot,use\n7,orchard\n".as_bytes(), &options, replica.dir())?;
    /// let imported = replica.branch("main")?.import_file(file, false, || Ok(()))?;
    /// assert_eq!(imported.saved.get("7")?.unwrap(), r#"{"lot":"7","use":"orchard"}"#);
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn import_file(
        &self,
        file: Import,
        replace: bool,
        mut each_row: impl FnMut() -> std::io::Result<()>,
    ) -> Result<Imported> {
        // An empty input is far more often a failed pipe than a wish to delete everything.
        if replace && file.rows == 0 {
            let problem =
                format!("the file has no rows, so replacing would delete every key on {}", self.name());
            return Err(Error::Invalid(problem));
        }
        let mut rows = 0;
        let edits = file.edits.map(|edit| {
            rows += 1;
            each_row().map_err(Error::from)?;
            edit
        });
        let saved = self.save_rows(edits, file.table, replace)?;
        Ok(Imported {
            rows,
            repeats: file.rows - rows,
            skipped: file.skipped.count,
            notes: file.notes,
            saved,
        })
    }
}
