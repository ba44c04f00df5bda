//! Every test of this crate, as one program.

mod attachments;
mod backups;
mod bundles;
mod cli;
mod cli_support;
mod damage;
mod devices;
mod files;
mod history;
mod http;
mod http_support;
mod land;
mod members;
mod merging;
mod replicas;
mod review;
mod room;
mod story;
mod support;
mod sync;
mod the_layers_are_as_documented;
mod upgrades;
mod weighing;
