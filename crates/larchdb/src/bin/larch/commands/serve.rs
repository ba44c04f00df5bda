//! `serve`: runs a node until a signal stops it.

use anyhow::Result;
use clap::{ArgGroup, Args};
use larchdb::sync::{Node, ServeOptions};
use tokio::signal::unix::{SignalKind, signal};

use crate::context::Context;
use crate::output::events::{self, EventLog};

#[derive(Args)]
#[command(group(ArgGroup::new("links").required(true).multiple(true)))]
pub struct Serve {
    /// Take connections at this host:port. Port 0 picks a free one
    #[arg(long, value_name = "ADDRESS", value_parser = crate::options::address, group = "links")]
    listen: Option<String>,
    /// Stay connected to this host:port. Repeat it for more peers; put commas between alternatives
    #[arg(long = "peer", value_name = "ADDRESS", value_parser = crate::options::address, group = "links")]
    peers: Vec<String>,
    /// How much to log on standard error: error, warn, info, debug or trace
    #[arg(long, value_name = "LEVEL", env = "LARCH_LOG", default_value = "info")]
    log: tracing::Level,
}

pub fn serve(context: &mut Context, Serve { listen, peers, log }: Serve) -> Result<()> {
    events::log_to_stderr(log, context.out.json);
    let (replica, events) = (context.replica()?, EventLog::start(context.out.json));
    // The workers only move bytes. Whatever takes time runs on other threads.
    let workers = std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(4));
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(workers).enable_all().build()?;
    let stopped = runtime.block_on(async {
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let (node, options) = (Node::new(&replica, events.observer())?, ServeOptions { listen, peers });
        tokio::select! { biased;
            _ = terminate.recv() => Ok(()),
            _ = interrupt.recv() => Ok(()),
            Err(error) = node.serve(&options) => Err(error.into()),
        }
    });
    // Every step is atomic and resumes, so there is no reason to wait for a long one.
    runtime.shutdown_background();
    events.finish();
    stopped
}
