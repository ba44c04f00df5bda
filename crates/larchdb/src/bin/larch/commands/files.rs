//! Files in and out: `import` and `export`.

use std::fs::{File, Permissions};
use std::io::ErrorKind::{InvalidInput, PermissionDenied};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use clap::Args;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use indicatif::ProgressBar;
use larch_formats::{Format, Keep, ReadOptions, Totals};
use larchdb::Snapshot;
use larchdb::files::Imported;

use super::changes::Tally;
use super::write::print_save;
use crate::context::Context;
use crate::exit::{from_formats, invalid};
use crate::options::{self, Expect, Range, Revision};
use crate::output::{Row, progress, show};
use crate::selection::Selection;

#[derive(Args)]
pub struct Import {
    /// The file, or - for standard input
    file: PathBuf,
    /// The field that identifies each record, in CSV, GeoJSON or other JSON. The whole record is the value
    #[arg(short, long, value_name = "FIELD")]
    key: Option<String>,
    /// Make the branch match the file, deleting the keys that the file lacks
    #[arg(long)]
    replace: bool,
    /// Which of the records that share an id to keep [default: refuse the file]
    #[arg(long, value_parser = PossibleValuesParser::new(["first", "last"]).map(|name| keep(&name)))]
    keep: Option<Keep>,
    /// Leave out records that have no id [default: refuse the file]
    #[arg(long)]
    skip_missing: bool,
    /// What to do with a CSV row whose id is a word such as Total [default: refuse the file]
    #[arg(long, value_parser = PossibleValuesParser::new(["skip", "keep"]).try_map(|word| word.parse::<Totals>()))]
    totals: Option<Totals>,
    /// Store every CSV cell as text [default: keep the types and geometry of the stored records]
    #[arg(long)]
    as_text: bool,
    /// The file's format [default: by its extension, or else its contents]
    #[arg(long, value_parser = format())]
    format: Option<Format>,
    /// The file's encoding, such as windows-1252 [default: by its byte order mark, or else UTF-8]
    #[arg(long, value_name = "NAME")]
    encoding: Option<String>,
    #[command(flatten)]
    expect: Expect,
}

fn keep(name: &str) -> Keep {
    if name == "first" { Keep::First } else { Keep::Last }
}

fn format() -> impl TypedValueParser<Value = Format> {
    PossibleValuesParser::new(["jsonl", "csv", "geojson"]).try_map(|name| name.parse())
}

pub fn import(context: &mut Context, import: Import) -> Result<()> {
    let (replica, branch) = (context.replica()?, context.branch(&import.expect)?);
    let Import { file, key, replace, keep, skip_missing, totals, as_text, format, encoding, .. } = import;
    let options = ReadOptions {
        format: format.or(Format::of_path(&file)),
        key,
        keep,
        skip_missing,
        encoding,
        totals,
        as_text,
    };
    let name = if file == Path::new("-") { "standard input".into() } else { file.display().to_string() };
    let failed = || format!("nothing was saved from {name}");

    let (input, length) = options::open(&file)?;
    let template = if length.is_some() { progress::BYTES } else { progress::BYTES_SO_FAR };
    let input = progress::bar("Reading", template, length.unwrap_or(0)).wrap_read(input);
    let read =
        larch_formats::read(input, &options, replica.dir()).map_err(from_formats).with_context(failed)?;
    let before = branch.snapshot()?;
    let count = progress::counter(progress::bar("Saving", progress::KEYS, read.rows));
    let Imported { rows: keys, repeats, skipped, notes, saved } =
        branch.import_file(read, replace, count).with_context(failed)?;

    notes.iter().for_each(|note| context.out.note(note));
    let mut done = format!("Imported {}", show::count(keys, "row"));
    if repeats > 0 {
        done += &format!(", passing over {}", show::count(repeats, "repeat"));
    }
    if skipped > 0 {
        done += &format!(", and left out {} with no id", show::count(skipped, "record"));
    }
    let row = Row::new().with("imported", keys).with("repeats", repeats).with("skipped", skipped);
    print_save(context, &done, row, branch.name(), &saved)?;
    if context.out.is_terminal && !context.out.json && !before.is_empty() {
        note_effect(context, &before, &saved)?;
    }
    Ok(())
}

/// Someone who edited three rows should hear at once if the file changed three thousand.
fn note_effect(context: &mut Context, before: &Snapshot, after: &Snapshot) -> Result<()> {
    let (bound, tally) = Tally::of_save(before, after)?;
    match tally.total() {
        0 => context.out.note("the branch held all of this already"),
        _ => context
            .out
            .note(format_args!("{bound}{tally}. `larch undo` takes the import back, until mainline has it")),
    }
    Ok(())
}

#[derive(Args)]
pub struct Export {
    #[command(flatten)]
    revision: Revision,
    /// Write this file, whole or not at all [default: standard output]
    #[arg(short, long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// The format [default: by the file's extension, or else jsonl]
    #[arg(long, value_parser = format())]
    format: Option<Format>,
    #[command(flatten)]
    range: Range,
}

pub fn export(context: &mut Context, Export { revision, output, format, range }: Export) -> Result<()> {
    let (snapshot, range) = (context.snapshot(&revision)?, range.keys()?);
    let output = output.filter(|path| path != Path::new("-"));
    let format = format.map_or_else(|| format_to_write(output.as_deref()), Ok)?;
    let progress = match output.is_none() && context.out.is_terminal {
        true => ProgressBar::hidden(),
        false => progress::bar("Exporting", progress::KEYS, snapshot.count(range.clone())?),
    };
    let source = Selection { snapshot: snapshot.clone(), range: range.clone(), progress };
    if let Some(path) = output {
        let keys = write_whole(&path, |file| write(source, format, file))
            .with_context(|| format!("{} was not written", path.display()))?;
        let row = || {
            Row::new().with("exported", keys).text("root", snapshot.root()).text("origin", snapshot.origin())
        };
        context.out.emit(row, || format!("Exported {} to {}", show::count(keys, "key"), path.display()))?;
    } else {
        context.out.name_source(&snapshot);
        write(source, format, context.out.raw())?;
    }
    if snapshot.conflicts(range).next().transpose()?.is_some() {
        let name = context.revision_name(&revision)?;
        context.out.note(format_args!("some of these values are provisional: see `larch conflicts {name}`"));
    }
    Ok(())
}

/// A file called `parcels.xlsx` that held JSON Lines would only mislead.
fn format_to_write(path: Option<&Path>) -> Result<Format> {
    let Some((path, extension)) = path.zip(path.and_then(Path::extension)) else {
        return Ok(Format::JsonLines);
    };
    let format = Format::of_path(path).filter(|_| !extension.eq_ignore_ascii_case("tsv"));
    format.ok_or_else(|| {
        invalid(format!(
            "name the file .jsonl, .csv or .geojson in place of .{}, or give --format",
            extension.display()
        ))
    })
}

/// Takes the source, so that its progress bar is gone before anything else is printed.
fn write(source: Selection, format: Format, out: impl Write + Send) -> Result<u64> {
    larch_formats::write(format, &source, out).map_err(from_formats)
}

/// Leaves any earlier file as it was unless `fill` succeeds.
pub fn write_whole<T>(path: &Path, fill: impl FnOnce(&File) -> Result<T>) -> Result<T> {
    let earlier = path.metadata().ok();
    // A device or a named pipe must be written, not replaced.
    if earlier.as_ref().is_some_and(|about| !about.is_file()) {
        return fill(&File::options().write(true).open(path)?);
    }
    let path = if earlier.is_some() { path.canonicalize()? } else { std::path::absolute(path)? };
    let permissions = earlier.map_or(Permissions::from_mode(0o666), |about| about.permissions());
    let (mut partial, folder) = (tempfile::Builder::new(), path.parent().unwrap_or(&path));
    let partial = partial.prefix("larch-export-").permissions(permissions).tempfile_in(folder)?;
    let result = fill(partial.as_file())?;
    partial.as_file().sync_data()?;
    partial.persist(&path)?;
    // The new name is durable only with its folder. One that may be written but not read cannot be synced, and
    // some file systems sync no folder.
    match File::open(folder).and_then(|folder| folder.sync_all()) {
        Err(error) if !matches!(error.kind(), PermissionDenied | InvalidInput) => Err(error.into()),
        _ => Ok(result),
    }
}
