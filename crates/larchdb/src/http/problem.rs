//! Failed requests, and the status code for each cause.

use hyper::{StatusCode, header};

use super::reply::{self, Reply};
use crate::rows::Row;
use crate::{Error, ErrorKind};

/// What the health check calls a fault that a request met.
pub const TASK: &str = "answering HTTP";

pub type Outcome<T = Reply> = Result<T, Problem>;

pub struct Problem {
    pub status: StatusCode,
    name: &'static str,
    pub message: String,
    /// A fault of the replica's own, which the health check should know of.
    pub fault: Option<Box<Error>>,
}

impl Problem {
    pub fn new(status: StatusCode, name: &'static str, message: impl Into<String>) -> Problem {
        Problem { status, name, message: message.into(), fault: None }
    }

    pub fn invalid(message: impl Into<String>) -> Problem {
        Problem::new(StatusCode::BAD_REQUEST, "invalid", message)
    }

    pub fn not_found(message: impl Into<String>) -> Problem {
        Problem::new(StatusCode::NOT_FOUND, "not_found", message)
    }

    pub fn busy(what: &str) -> Problem {
        Problem::new(StatusCode::SERVICE_UNAVAILABLE, "busy", format!("too many {what}; try again shortly"))
    }

    pub fn row(&self) -> Row {
        Row::new().with("error", self.name).with("message", &self.message)
    }

    pub fn reply(&self) -> Reply {
        let mut reply = reply::with_status(self.status, reply::json(self.row()));
        match self.status {
            StatusCode::SERVICE_UNAVAILABLE => reply::set(reply.headers_mut(), header::RETRY_AFTER, 1),
            StatusCode::UNSUPPORTED_MEDIA_TYPE => {
                reply::set(reply.headers_mut(), header::ACCEPT_ENCODING, "identity")
            }
            _ => {}
        }
        reply
    }
}

/// Keeps the server's reason for calling off work that knows only I/O errors.
#[derive(Default)]
pub struct Refusal(parking_lot::Mutex<Option<Problem>>);

impl Refusal {
    pub fn note(&self, check: Outcome<()>) -> std::io::Result<()> {
        check.map_err(|problem| std::io::Error::other(self.0.lock().insert(problem).message.clone()))
    }

    /// The outcome of that work.
    pub fn or<T>(&self, outcome: Result<T, impl Into<Problem>>) -> Outcome<T> {
        outcome.map_err(|error| self.0.lock().take().unwrap_or_else(|| error.into()))
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Problem {
        let message = error.to_string();
        let own = |status, name, error| Problem {
            fault: Some(Box::new(error)),
            ..Problem::new(status, name, &message)
        };
        match error.kind() {
            _ if matches!(error, Error::Exists { .. }) => {
                Problem::new(StatusCode::CONFLICT, "exists", message)
            }
            ErrorKind::Invalid => Problem::invalid(message),
            ErrorKind::NotFound => Problem::not_found(message),
            ErrorKind::HeadMoved => Problem::new(StatusCode::PRECONDITION_FAILED, "head_moved", message),
            ErrorKind::Conflict => {
                let advice = "/v1/entry shows its sides. Keep one with /v1/resolve, or add resolve=true to replace them all";
                Problem::new(StatusCode::CONFLICT, "conflict", format!("{message}; {advice}"))
            }
            ErrorKind::Expired => Problem::new(StatusCode::GONE, "expired", message),
            ErrorKind::NotHeld => Problem::new(StatusCode::MISDIRECTED_REQUEST, "not_held", message),
            ErrorKind::Refused => Problem::new(StatusCode::FORBIDDEN, "refused", message),
            ErrorKind::Peer => Problem::new(StatusCode::BAD_GATEWAY, "peer", message),
            ErrorKind::Damaged => own(StatusCode::INTERNAL_SERVER_ERROR, "damaged", error),
            ErrorKind::Disk => own(StatusCode::INSUFFICIENT_STORAGE, "disk", error),
        }
    }
}

impl From<larch_formats::Error> for Problem {
    fn from(error: larch_formats::Error) -> Problem {
        match error {
            larch_formats::Error::Tree(error) => Error::from(error).into(),
            larch_formats::Error::Spill(error) => Error::from(error).into(),
            error => Problem::invalid(error.to_string()),
        }
    }
}

/// The only writes that a handler makes itself are to its client.
impl From<std::io::Error> for Problem {
    fn from(error: std::io::Error) -> Problem {
        Problem::invalid(error.to_string())
    }
}
