//! Reading and writing GeoPackages as streams, though SQLite needs a file.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;

use larch_formats::{Error, Format, Import, ReadOptions, Result};
use larch_geopackage::{Features, MAGIC, guard};
use larch_os::files::AtOffset;
use tempfile::TempDir;

/// Reads all of `input`, using temporary files in `spill_dir` if it is large or is a GeoPackage.
pub fn read(input: impl Read, options: &ReadOptions, spill_dir: &Path) -> Result<Import> {
    read_at(None, input, options, spill_dir)
}

/// [`read`], for an `input` that is the file at `path`. A GeoPackage is then read in place, with any edits that a
/// program which has it open keeps in a file beside it.
pub fn read_at(
    path: Option<&Path>,
    mut input: impl Read,
    options: &ReadOptions,
    spill_dir: &Path,
) -> Result<Import> {
    let mut head = Vec::new();
    input.by_ref().take(MAGIC.len() as u64).read_to_end(&mut head)?;
    let input = head.chain(input);
    if head != MAGIC || options.format.is_some_and(|format| format != Format::GeoPackage) {
        return larch_formats::read(input, options, spill_dir);
    }
    let copy;
    // A name such as /dev/stdin may stand for a file, with a journal beside it.
    let named = path.and_then(|path| path.canonicalize().ok()).filter(|path| path.is_file());
    let path = match &named {
        Some(path) => path,
        None => {
            copy = Spool::of(input, spill_dir)?;
            &copy.path
        }
    };
    let features = Features::open(path, options.layer.as_deref(), options.key.as_deref())?;
    let as_json =
        ReadOptions { format: Some(Format::GeoJson), encoding: None, layer: None, ..options.clone() };
    let (row_numbers, notes) = (features.row_numbers.clone(), features.notes.clone());
    let mut file = larch_formats::read(features, &as_json, spill_dir).map_err(|error| match error {
        Error::Io(error) => error.downcast().unwrap_or_else(Error::Io),
        other => other,
    })?;
    if let Some(overlay) = &mut file.overlay {
        overlay.row_numbers = row_numbers;
    }
    file.notes.extend(notes);
    Ok(file)
}

/// Refuses to let a new file take the place of a working copy, or of a GeoPackage that has a journal beside it.
pub fn check_may_be_replaced(path: &Path) -> crate::Result<()> {
    Ok(guard::check_may_be_replaced(path)?)
}

/// Refuses a GeoPackage that this process is writing through another copy of SQLite. Ask before opening such a file,
/// since closing it would release that copy's locks.
pub fn check_may_be_opened(path: &Path) -> crate::Result<()> {
    Ok(guard::check_may_be_opened(path)?)
}

/// A temporary GeoPackage, in a folder that takes SQLite's other files with it.
pub struct Spool {
    pub path: std::path::PathBuf,
    _folder: TempDir,
    _in_use: File,
}

impl Spool {
    const PREFIX: &str = "larch-spool-";

    /// An empty one. A replica on a read-only disk must still give up its data, so it may be elsewhere than in `dir`.
    pub fn new(dir: &Path) -> io::Result<Spool> {
        Spool::remove_abandoned(dir);
        let folder =
            TempDir::with_prefix_in(Spool::PREFIX, dir).or_else(|_| TempDir::with_prefix(Spool::PREFIX))?;
        let (in_use, path) = (File::open(folder.path())?, folder.path().join("file.gpkg"));
        in_use.lock()?;
        File::create(&path)?;
        Ok(Spool { path, _folder: folder, _in_use: in_use })
    }

    /// Those of killed processes. One gets its file only once it is locked.
    fn remove_abandoned(dir: &Path) {
        for entry in std::fs::read_dir(dir).into_iter().flatten().flatten() {
            if entry.file_name().to_string_lossy().starts_with(Spool::PREFIX)
                && entry.path().join("file.gpkg").exists()
                && File::open(entry.path()).is_ok_and(|folder| folder.try_lock().is_ok())
            {
                _ = std::fs::remove_dir_all(entry.path());
            }
        }
    }

    pub fn of(mut input: impl Read, dir: &Path) -> Result<Spool> {
        let spool = Spool::new(dir)?;
        io::copy(&mut input, &mut File::create(&spool.path)?)?;
        guard::check_came_whole(&spool.path)?;
        Ok(spool)
    }

    /// Its length, and its bytes.
    pub fn into_pieces(self) -> io::Result<(u64, impl Iterator<Item = io::Result<bytes::Bytes>>)> {
        const PIECE: usize = 256 << 10;
        let file = File::open(&self.path)?;
        let length = file.metadata()?.len();
        let piece = move |start: u64| {
            let mut piece = vec![0; (length - start).min(PIECE as u64) as usize];
            file.read_exact_at(&mut piece, start).map(|()| piece.into())
        };
        Ok((length, (0..length).step_by(PIECE).map(piece)))
    }

    pub fn copy_to(self, mut out: impl Write) -> io::Result<()> {
        self.into_pieces()?.1.try_for_each(|piece| out.write_all(&piece?))?;
        out.flush()
    }
}
