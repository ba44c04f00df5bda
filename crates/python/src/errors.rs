//! Rust's errors as the exceptions of `larchdb.errors`.

use std::fmt::Display;

use larchdb::ErrorKind;
use pyo3::import_exception;
use pyo3::prelude::*;

import_exception!(larchdb.errors, ConflictError);
import_exception!(larchdb.errors, DamagedError);
import_exception!(larchdb.errors, DiskError);
import_exception!(larchdb.errors, ExpiredError);
import_exception!(larchdb.errors, ForkError);
import_exception!(larchdb.errors, HeadMovedError);
import_exception!(larchdb.errors, InvalidError);
import_exception!(larchdb.errors, NotFoundError);
import_exception!(larchdb.errors, NotHeldError);
import_exception!(larchdb.errors, PeerError);
import_exception!(larchdb.errors, RefusedError);

pub type Result<T> = std::result::Result<T, Failure>;

/// An exception that `?` can make from either side's errors, with or without the GIL.
pub struct Failure(PyErr);

pub fn invalid(message: impl Display) -> Failure {
    Failure(InvalidError::new_err(larchdb::without_secrets(&message.to_string())))
}

/// Unlike a failure of the caller's own file, this is no `OSError`.
pub fn no_thread(error: std::io::Error) -> Failure {
    Failure(DiskError::new_err(format!("the system allows no more threads: {error}")))
}

impl From<larchdb::Error> for Failure {
    fn from(error: larchdb::Error) -> Failure {
        let raise: fn(String) -> PyErr = match error.kind() {
            ErrorKind::Invalid => InvalidError::new_err,
            ErrorKind::NotFound => NotFoundError::new_err,
            ErrorKind::HeadMoved => HeadMovedError::new_err,
            ErrorKind::Conflict => ConflictError::new_err,
            ErrorKind::Expired => ExpiredError::new_err,
            ErrorKind::NotHeld => NotHeldError::new_err,
            ErrorKind::Refused => RefusedError::new_err,
            ErrorKind::Peer => PeerError::new_err,
            ErrorKind::Damaged => DamagedError::new_err,
            ErrorKind::Disk => DiskError::new_err,
        };
        let advice = match error {
            larchdb::Error::InConflict { .. } => {
                "; keep one of its sides with resolve(), or pass resolve=True to put, discard, save or transaction"
            }
            _ => "",
        };
        Failure(raise(larchdb::without_secrets(&format!("{error}{advice}"))))
    }
}

impl From<larch_formats::Error> for Failure {
    fn from(error: larch_formats::Error) -> Failure {
        match error {
            larch_formats::Error::Io(error) => error.into(),
            error => larchdb::Error::from(error).into(),
        }
    }
}

/// A failure of the caller's own file is Python's usual `OSError`.
impl From<std::io::Error> for Failure {
    fn from(error: std::io::Error) -> Failure {
        Failure(error.into())
    }
}

impl From<PyErr> for Failure {
    fn from(error: PyErr) -> Failure {
        Failure(error)
    }
}

impl From<Failure> for PyErr {
    fn from(failure: Failure) -> PyErr {
        failure.0
    }
}
