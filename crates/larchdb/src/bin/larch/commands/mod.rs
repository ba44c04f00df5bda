//! The commands, a file for each group. The comments on [`Command`] are the program's help.

mod attachments;
mod branches;
mod bundle;
mod changes;
mod conflicts;
mod files;
mod find;
mod fleet;
mod history;
mod links;
mod proofs;
mod read;
mod recovery;
mod review;
mod scope;
mod serve;
mod status;
mod supersede;
mod sync;
mod token;
mod upkeep;
mod working_copy;
mod write;

use anyhow::Result;
use clap::{CommandFactory, Subcommand};

use crate::context::Context;
use crate::options::{Expect, Revision};

#[derive(Subcommand)]
pub enum Command {
    /// Found a fleet, with a new replica as its first depot
    Init(fleet::Init),
    /// Join a fleet, and copy its mainline into a new replica. Run it again to resume
    Clone(sync::Join),
    /// Say how this replica stands, and what is waiting
    Status,
    /// Save the rows of a JSON Lines, CSV, GeoJSON or GeoPackage file, all or none
    Import(files::Import),
    /// Write a version as JSON Lines, CSV, GeoJSON or GeoPackage, in key order
    Export(files::Export),
    /// Make a GeoPackage to edit in a GIS program
    Checkout(working_copy::Checkout),
    /// Save the edits in a GeoPackage that `checkout` made, and bring it up to date
    Checkin(working_copy::Checkin),
    /// Split or join records: replace old keys with a file's records, and note their lineage
    Supersede(supersede::Supersede),
    /// Print a key's value
    Get(read::Get),
    /// Save one value
    Put(write::Put),
    /// Delete one key
    Delete(write::Delete),
    /// Store a large file outside the tree, and save a reference to it as a key's value
    Attach(attachments::Attach),
    /// Read an attached file, fetching it if it is not here. Also fetch many, or purge one
    Attachment(attachments::Attachment),
    /// List keys and values, in order
    Scan(read::Scan),
    /// List the records at a point, in a box, or with a field's value
    Find(find::Find),
    /// List, add or drop the indexes that make `find` quick
    Index(find::Index),
    /// Count keys, without reading them
    Count(read::Count),
    /// Print a version's root hash. Equal contents have equal roots
    Root(Revision),
    /// Fold the saves since the last commit into one, and print its id
    Commit(write::Commit),
    /// Take back the newest save or merge, unless mainline has it. Repeat it to go further back
    Undo(Expect),
    /// List commits, newest first
    Log(history::Log),
    /// Print a commit and what it changed
    Show(changes::Show),
    /// List the keys that differ between two versions
    Diff(changes::Diff),
    /// List the commits that wrote one key, with their authors
    History(history::History),
    /// Print changes to a branch as they happen
    Watch(changes::Watch),
    /// List, make or delete local branches
    Branch(branches::Name),
    /// List, make or delete tags, which keep a version readable
    Tag(branches::Name),
    /// Merge a version into the branch. Keys that both changed differently become conflicts
    Merge(branches::Merge),
    /// Withdraw the writes of a commit, or of one member over some days
    Revert(branches::Revert),
    /// Save a commit's change on this branch, which is how reverted or rejected work comes back
    CherryPick(branches::Pick),
    /// List or count open conflicts, with their sides, authors and times
    Conflicts(conflicts::List),
    /// Settle one conflict, or many
    Resolve(conflicts::Resolve),
    /// Exchange work with a peer, both ways, then merge main into the crew branch. Run it again to resume
    Sync(sync::Exchange),
    /// Print or change the ranges that a device holds
    Scope(scope::Scope),
    /// Carry work in a file, where there is no link
    #[command(subcommand)]
    Bundle(bundle::Command),
    /// Keep in sync with peers until stopped. A depot also merges the crews' commits into main
    Serve(serve::Serve),
    /// Wait until this van's work is delivered, or its mainline is current. It needs `serve` to be running
    Wait(links::Wait),
    /// Close this replica's links, and open none until `resume`
    Pause,
    /// Let this replica use its links again
    Resume,
    /// Print the token that `serve --http` asks for, or replace it
    Token(token::Show),
    /// On a depot: merge the crews' commits into main now
    Integrate(upkeep::Integrate),
    /// On a depot: print an invitation for a new replica. It is a secret, and works once, within 30 days
    Invite(fleet::Invite),
    /// List the fleet's replicas
    Members(fleet::Members),
    /// On a depot: shut a replica out of the fleet, and cancel its invitations
    Revoke(fleet::Revoke),
    /// Print which work the depots hold for review. On a depot, also change that
    Policy(review::Policy),
    /// On a depot: list the commits that are held for review, with what each does
    Held,
    /// On a depot: let a held commit merge, or one by a revoked member
    Accept(review::Accept),
    /// On a depot: withdraw the edits for which a commit is held, and merge its others
    Reject(review::Reject),
    /// Replace this replica's key, keeping all its data and unsent work
    Rekey(fleet::Rekey),
    /// Print, make or trust the fleet's recovery key
    Recovery(recovery::Recovery),
    /// On a depot: settle who is in the fleet, with the recovery key
    Recover(recovery::Recover),
    /// Print a proof of a key's value, or of its absence
    Prove(proofs::Prove),
    /// Check a proof against a stamp or a root, with no replica
    CheckProof(proofs::Check),
    /// Print or change how long history is kept, how values merge, and how fast links may go
    Settings(upkeep::Settings),
    /// Drop history that is past its time, and free its space
    Gc,
    /// Copy the replica as it stands at one moment. It is safe while serving
    Backup(upkeep::Backup),
    /// Read and rehash everything that is retained. Damage exits with 8, and reads that fail with 9
    Verify(upkeep::Verify),
    /// Get back into a replica that has lost the file `head` or the end of its log
    Salvage,
    /// Print a script that completes these commands in a shell
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

impl Command {
    /// Whether it works on a replica that cannot be written to, whatever its options are.
    pub fn only_reads(&self) -> bool {
        use Command::*;
        match self {
            Branch(it) | Tag(it) => it.only_lists(),
            Index(it) => it.only_lists(),
            Scope(it) => it.only_lists(),
            Recovery(it) => it.only_lists(),
            Members(it) => *it == Default::default(),
            Policy(it) => *it == Default::default(),
            Settings(it) => *it == Default::default(),
            History(it) => it.from.is_none(),
            Verify(it) => it.repair_from.is_none(),
            Status | Export(_) | Get(_) | Scan(_) | Find(_) | Count(_) | Root(_) | Log(_) | Show(_)
            | Diff(_) | Conflicts(_) | Held | Prove(_) | CheckProof(_) => true,
            _ => false,
        }
    }

    pub fn run(self, context: &mut Context) -> Result<()> {
        match self {
            Command::Init(it) => fleet::init(context, it),
            Command::Clone(it) => sync::clone(context, it),
            Command::Status => status::status(context),
            Command::Import(it) => files::import(context, it),
            Command::Export(it) => files::export(context, it),
            Command::Checkout(it) => working_copy::checkout(context, it),
            Command::Checkin(it) => working_copy::checkin(context, it),
            Command::Supersede(it) => supersede::supersede(context, it),
            Command::Get(it) => read::get(context, it),
            Command::Put(it) => write::put(context, it),
            Command::Delete(it) => write::delete(context, it),
            Command::Attach(it) => attachments::attach(context, it),
            Command::Attachment(it) => attachments::attachment(context, it),
            Command::Scan(it) => read::scan(context, it),
            Command::Find(it) => find::find(context, it),
            Command::Index(it) => find::index(context, it),
            Command::Count(it) => read::count(context, it),
            Command::Root(it) => read::root(context, it),
            Command::Commit(it) => write::commit(context, it),
            Command::Undo(it) => write::undo(context, it),
            Command::Log(it) => history::log(context, it),
            Command::Show(it) => changes::show(context, it),
            Command::Diff(it) => changes::diff(context, it),
            Command::History(it) => history::history(context, it),
            Command::Watch(it) => changes::watch(context, it),
            Command::Branch(it) => branches::branch(context, it),
            Command::Tag(it) => branches::tag(context, it),
            Command::Merge(it) => branches::merge(context, it),
            Command::Revert(it) => branches::revert(context, it),
            Command::CherryPick(it) => branches::cherry_pick(context, it),
            Command::Conflicts(it) => conflicts::list(context, it),
            Command::Resolve(it) => conflicts::resolve(context, it),
            Command::Sync(it) => sync::sync(context, it),
            Command::Scope(it) => scope::scope(context, it),
            Command::Bundle(it) => bundle::run(context, it),
            Command::Serve(it) => serve::serve(context, it),
            Command::Wait(it) => links::wait(context, it),
            Command::Pause => links::set_paused(context, true),
            Command::Resume => links::set_paused(context, false),
            Command::Token(it) => token::token(context, it),
            Command::Integrate(it) => upkeep::integrate(context, it),
            Command::Invite(it) => fleet::invite(context, it),
            Command::Members(it) => fleet::members(context, it),
            Command::Revoke(it) => fleet::revoke(context, it),
            Command::Policy(it) => review::policy(context, it),
            Command::Held => review::held(context),
            Command::Accept(it) => review::accept(context, it),
            Command::Reject(it) => review::reject(context, it),
            Command::Rekey(it) => fleet::rekey(context, it),
            Command::Recovery(it) => recovery::recovery(context, it),
            Command::Recover(it) => recovery::recover(context, it),
            Command::Prove(it) => proofs::prove(context, it),
            Command::CheckProof(it) => proofs::check(context, it),
            Command::Settings(it) => upkeep::settings(context, it),
            Command::Gc => upkeep::gc(context),
            Command::Backup(it) => upkeep::backup(context, it),
            Command::Verify(it) => upkeep::verify(context, it),
            Command::Salvage => upkeep::salvage(context),
            Command::Completions { shell } => {
                // The generator panics if a write fails, as it does on a closed pipe.
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut crate::Arguments::command(), "larch", &mut script);
                Ok(std::io::Write::write_all(context.out.raw(), &script)?)
            }
        }
    }
}
