//! The HTTP API, the status page, the metrics and the health check of a serving [`Node`](crate::sync::Node).
//!
//! `routes.rs` lists every operation. The server dispatches on that list and the OpenAPI description
//! is made from it.
//!
//! ```
//! use larchdb::http::{HttpOptions, HttpServer, Token};
//! use larchdb::{Replica, sync::Node};
//!
//! # let dir = tempfile::tempdir()?;
//! let replica = Replica::init(dir.path().join("depot"), "depot-1")?;
//! let node = Node::new(&replica, std::sync::Arc::new(drop))?;
//! let server = HttpServer::start(&node, &HttpOptions { address: "127.0.0.1:0".into(), tls: None })?;
//! println!("curl --oauth2-bearer {} {}/v1/status", Token::load(&replica)?.full(), server.url());
//! server.stop();
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod api;
mod call;
mod conditions;
mod connections;
mod conversation;
mod dispatch;
mod lines;
mod metrics;
mod openapi;
mod page;
mod pass;
mod patience;
mod problem;
mod query;
mod reply;
mod room;
mod routes;
mod row_conditions;
mod server;
mod spools;
mod tls;
mod token;
mod turns;
mod unparsed;
mod upload;

pub use server::{HttpOptions, HttpServer};
pub use tls::TlsFiles;
pub use token::Token;
