//! What can go wrong with a GeoPackage, in the terms of any other file.

use std::io;

use rusqlite::ErrorCode;

/// The result of reading or writing a GeoPackage.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a GeoPackage could not be read or written.
#[derive(Debug)]
pub struct Error(pub larch_formats::Error);

pub(crate) fn refusal(problem: impl Into<String>) -> Error {
    Error(larch_formats::Error::File(problem.into()))
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Error {
        let failed = |kind| Error(io::Error::new(kind, format!("cannot use the GeoPackage: {error}")).into());
        match error.sqlite_error_code() {
            Some(ErrorCode::DatabaseBusy | ErrorCode::DatabaseLocked) => {
                refusal("another program is using the GeoPackage; save your edits there, and try again")
            }
            Some(ErrorCode::OperationInterrupted) => {
                refusal("a trigger in the GeoPackage takes too long; drop it")
            }
            Some(ErrorCode::DiskFull) => failed(io::ErrorKind::StorageFull),
            Some(ErrorCode::SystemIoFailure) => failed(io::ErrorKind::Other),
            Some(ErrorCode::ReadOnly) => refusal("the GeoPackage or its folder is read-only"),
            Some(ErrorCode::CannotOpen) => refusal("the file is missing, or may not be opened"),
            _ => refusal(format!("the file is not a sound GeoPackage: {error}")),
        }
    }
}

impl From<larch_formats::Error> for Error {
    fn from(error: larch_formats::Error) -> Error {
        Error(error)
    }
}

impl From<larch_tree::Error> for Error {
    fn from(error: larch_tree::Error) -> Error {
        Error(error.into())
    }
}

impl From<Error> for larch_formats::Error {
    fn from(error: Error) -> larch_formats::Error {
        error.0
    }
}
