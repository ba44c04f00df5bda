//! Every operation, with what it takes and gives.

use super::api::{
    attachments, changes, conflicts, find, history, links, names, read, review, scope, value, watch,
    working_copy, write,
};
use super::call::Call;
use super::lines::Lines;
use super::problem::Outcome;
use super::query::Kind::{Bytes, Flag, Number, OneOf, RequiredText, Text};
use super::query::{Kind, Parameter};
use super::reply::GEOPACKAGE;
use super::upload::Takes;
use super::{metrics, openapi, page};

pub struct Route {
    pub method: &'static str,
    pub path: &'static str,
    pub name: &'static str,
    pub about: &'static str,
    pub audience: Audience,
    pub takes: Takes,
    /// A schema in `components.json`, or a media type.
    pub gives: &'static str,
    pub handler: Handler,
    parameters: &'static [&'static [Parameter]],
}

/// Handlers run on threads that may block.
#[derive(Clone, Copy)]
pub enum Handler {
    Whole(fn(&mut Call) -> Outcome),
    Lines(fn(&Call, &mut Lines) -> Outcome<()>),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Audience {
    Anyone,
    Browsers,
    Programs,
}

const fn parameter(name: &'static str, kind: Kind, about: &'static str) -> Parameter {
    Parameter { name, kind, about }
}

const BRANCH: Parameter =
    parameter("branch", Text, "The branch. The default is main on a depot and crew/NAME on a van");
const VERSION: &[Parameter] = &[
    BRANCH,
    parameter("at", Text, "A branch, tag, commit or retained mainline to read in place of the branch"),
];
const KEY: Parameter =
    parameter("key", Bytes, "The key, of up to 1,024 bytes. Either this or key_base64 is required");
const SETTLES: Parameter =
    parameter("resolve", Flag, "Settle the conflict of a key that this writes, replacing all of its sides");
const REFERENCE: Parameter = parameter("reference", RequiredText, "The value of the attachment's key");
const FETCH_AT: Parameter =
    parameter("at", Text, "The version whose references count. The default is the branch");
const LIMIT: Parameter = parameter("limit", Number, "Stop after this many");
const NAME: Parameter = parameter("name", RequiredText, "The name");
const COMMIT: Parameter = parameter("commit", RequiredText, "A commit, such as 17-9f3a");
const RANGE: &[Parameter] = &[
    parameter("prefix", Bytes, "Only keys that start with this"),
    parameter("from", Bytes, "Only this key and later ones"),
    parameter("after", Bytes, "Only keys that come after this one in the answer, as for the next page"),
    parameter("to", Bytes, "Only keys before this one"),
];
const SCOPE: &[Parameter] = &[RANGE[0], RANGE[1], RANGE[3]];
const SCAN: &[Parameter] = &[
    LIMIT,
    parameter("reverse", Flag, "Start from the last key"),
    parameter("keys", Flag, "Leave out the values"),
];
const FIND: &[Parameter] = &[
    parameter("point", Text, "The records that this point lies in or on: x,y"),
    parameter("bbox", Text, "The records that touch this box: west,south,east,north"),
    parameter(
        "where",
        Text,
        "The records whose field has just this text, as owner=Ines, or several as a JSON object",
    ),
    LIMIT,
    SCAN[2],
];
const INDEX: &[Parameter] = &[
    parameter("index", RequiredText, "What it is of: place or field"),
    parameter("field", Text, "The name of the field"),
];
const FORMAT: Parameter = parameter(
    "format",
    OneOf(&["jsonl", "csv", "geojson", "geojsonl", "geojsons", "gpkg"]),
    "The default is to judge by the contents",
);
const ENCODING: Parameter = parameter("encoding", Text, "Such as windows-1252");
const LAYER: Parameter = parameter("layer", Text, "Which layer of a GeoPackage to read, if it has several");
const SUPERSEDE: &[Parameter] =
    &[BRANCH, parameter("old", RequiredText, "The keys that are split or joined, as a JSON list")];
const READING: &[Parameter] = &[
    FORMAT,
    parameter(
        "key",
        Text,
        "The field that identifies each record, or a pattern such as roads/{TOWN}/{ID}. The whole record is then the value",
    ),
    parameter("keep", OneOf(&["first", "last"]), "Which of the records that share an id to keep"),
    parameter("skip_missing", Flag, "Leave out records that have no id"),
    parameter(
        "totals",
        OneOf(&["skip", "keep"]),
        "What to do with a CSV row whose id is a word such as Total",
    ),
    parameter("as_text", Flag, "Store each record just as the file has it, with CSV cells as text"),
    ENCODING,
    LAYER,
];
const IMPORT: &[Parameter] = &[
    BRANCH,
    parameter("replace", Flag, "Delete the keys that the file lacks and its export showed, in the range"),
    parameter("force", Flag, "Replace even if that deletes most of the range"),
    parameter("dry_run", Flag, "Report what would happen, and save nothing"),
    parameter(
        "overwrite",
        Flag,
        "Save all that differs from the branch: a new edition, or an old export's old values",
    ),
    parameter(
        "keep_newer",
        Flag,
        "Leave as stored what the file would be refused for, and save its other edits",
    ),
    parameter(
        "keep_mine",
        Flag,
        "Save the file's side of what it would be refused for, and keep all other later work",
    ),
    parameter(
        "list_respelt",
        Flag,
        "List every cell that is taken for a respelling, and not just the first ten",
    ),
    parameter("name", Text, "What messages call the file"),
    SETTLES,
];
const CHECKOUT: &[Parameter] = &[
    BRANCH,
    parameter("bbox", Text, "Only the features that touch this box: west,south,east,north"),
    parameter("key", Text, "The field or pattern that names new features"),
    parameter("name", Text, "What the file will be called. Its layer is named after it"),
];
const CHECKIN: &[Parameter] = &[
    BRANCH,
    parameter("force", Flag, "Save even if that deletes most of its features"),
    parameter("dry_run", Flag, "Count the edits, and change nothing"),
];
const DIFF: &[Parameter] = &[
    parameter("old", Text, "The version to compare from. The default is mainline"),
    parameter("new", Text, "The version to compare to. The default is the branch"),
    BRANCH,
    LIMIT,
];
const WATCH: &[Parameter] = &[
    BRANCH,
    parameter("since", Text, "First report what has changed since this cursor, stamp, tag or commit"),
];
const CONFLICTS: &[Parameter] = &[
    parameter("author", Text, "Only conflicts in which this member wrote a side"),
    parameter("field", Text, "Only those whose sides differ in this field"),
    parameter("since", Text, "Only those whose newest side was saved from this date on"),
    parameter("until", Text, "Only those whose newest side was saved before this date"),
];
const RESOLVE: &[Parameter] = &[
    BRANCH,
    parameter("key", Bytes, "The one key to settle"),
    parameter("all", Flag, "Settle every conflict"),
    parameter("side", Number, "Keep this side of one key, counting from 1"),
    parameter("newest", Flag, "Keep the side that was saved last"),
    parameter("provisional", Flag, "Keep the value that reads return now"),
];
const VANS: &[Parameter] = &[
    parameter("name", Text, "Only vans whose names hold this"),
    parameter("standing", Text, "Only vans that stand so"),
    parameter("version", Text, "Only vans that run this version of Larch"),
    parameter("order", Text, "Those first that deleted, changed or added most, or that are silent longest"),
    SKIP,
];
const SKIP: Parameter = parameter("skip", Number, "Leave out this many");
const NOTICE: Parameter = parameter("notice", Number, "Say what came of the decision that has this number");
const COUNT: Parameter =
    parameter("count", Flag, "Count by author, field and date, even if that takes a while");
const PAGE_RANGE: &[Parameter] = &[RANGE[0], RANGE[1]];
const HELD_PAGE: &[Parameter] = &[
    parameter("commit", Text, "Show this commit, with its edits"),
    TAKEN_BACK[0],
    parameter("only", Text, "With the word deletions, preview withdrawing only those"),
    parameter("through", Text, "Preview withdrawing the crew's held commits whole, up to this one"),
    WHY,
    RANGE[0],
    RANGE[1],
    SKIP,
    NOTICE,
];
const CONFLICT_PAGE: &[Parameter] = &[
    KEY,
    SKIP,
    RANGE[0],
    parameter("side", Number, "In place of the page, give this side's value, counting from 1"),
    parameter("seen", Text, "But only if the sides are still those of the page that had this link"),
];
const TAKEN_WITHIN: &[Parameter] = &[
    parameter("since", Text, "Only commits that mainline took from this date on"),
    parameter("until", Text, "Only commits that it took before this date"),
];
const AFTER_COMMIT: Parameter = parameter("after", Text, "The last commit of the page before, in full");
const MARKS: Parameter = parameter(
    "marks",
    Flag,
    "In place of the change, list the keys whose writes it withdrew or whose conflicts it joined",
);
const SAVES_OF_COMMIT: &[Parameter] = &[
    parameter("saves", Flag, "In place of the change, list all the saves that it is made of"),
    parameter("writes", Flag, "In place of the change, list what each save did to each key"),
];
const ORIGINS: Parameter = parameter(
    "origins",
    Flag,
    "Also give the value from which the sides parted, and the commits that wrote them",
);
const AUTHOR: Parameter = parameter("author", Text, "Only the commits of this replica");
const MESSAGE: Parameter = parameter("message", Text, "What the work was");
const SOURCE: Parameter = parameter("revision", RequiredText, "The branch, tag, commit or mainline to merge");
const TAKEN_BACK: &[Parameter] = &[
    parameter("saves", Text, "Only what these saves of the commit wrote, such as 4-20"),
    parameter("deletions", Flag, "Only deletions, apart from those of splits and joins"),
    parameter("except", Bytes, "Not these keys, one on each line"),
    parameter("dry_run", Flag, "Say what would be withdrawn, and change nothing"),
    parameter("list", Flag, "List each write that goes"),
];
const WHY: Parameter = parameter("message", Text, "What to tell the crew");
const REVERT: &[Parameter] = &[
    parameter("commit", Text, "A commit, such as 17-9f3a. Either this or author is required"),
    AUTHOR,
    parameter(
        "since",
        Text,
        "Only commits from this date on, such as 2027-03-01 (in UTC) or 2027-03-01T18:00Z",
    ),
    parameter("until", Text, "Only commits before this date"),
    BRANCH,
];
const POLICY: &[Parameter] = &[
    parameter(
        "start",
        OneOf(&["off", "default"]),
        "Start from holding nothing, or from a new fleet's policy",
    ),
    parameter("hold_deletes", Number, "Hold a crew's work once it has deleted more keys than this in a day"),
    parameter("hold_percent", Number, "But only if that is also more than this percentage of the keys"),
    parameter("hold_edits", Number, "Hold it once it has deleted, overwritten or withdrawn more than this"),
    parameter("hold_members", Text, "Hold all the work of these members, with commas between"),
    parameter("release_members", Text, "Stop doing so for these"),
];
const WAIT: &[Parameter] = &[
    parameter(
        "until",
        RequiredText,
        "delivered: a depot has this van's work. current: and this van has mainline",
    ),
    parameter("timeout", Number, "Give up after this many seconds. The default is never"),
    parameter(
        "except_local",
        Flag,
        "Succeed although local branches, tags or a busy program's latest saves are only on this van",
    ),
];
const LINKS: &[Parameter] = &[
    parameter("link_rate", Text, "The most that each link may carry each way, such as 1mbit, or unlimited"),
    parameter("public_address", Text, "On a depot: the host:port at which vans can reach it, or auto"),
];

use Handler::{Lines as Stream, Whole};

#[rustfmt::skip]
pub const ROUTES: &[Route] = &[
    route("GET", "/v1/value", Whole(value::get), &[&[KEY], VERSION])
        .is("get", "application/octet-stream", "Read a key's value, byte for byte"),
    route("PUT", "/v1/value", Whole(value::put), &[&[KEY, BRANCH, SETTLES]]).taking(Takes::Value)
        .is("put", "Saved", "Save the body as a key's value"),
    route("PATCH", "/v1/value", Whole(value::patch), &[&[KEY, BRANCH, SETTLES]]).taking(Takes::Value)
        .is("patch", "Saved", "Change some fields of a JSON record, by the merge patch in the body"),
    route("DELETE", "/v1/value", Whole(value::delete), &[&[KEY, BRANCH, SETTLES]])
        .is("delete", "Saved", "Delete a key, if it is there"),
    route("GET", "/v1/entry", Whole(value::entry), &[&[KEY], VERSION])
        .is("entry", "State", "Read a key as JSON, with its sides if it is in conflict"),
    route("GET", "/v1/proof", Whole(value::prove), &[&[KEY], VERSION])
        .is("prove", "Proof", "Prove a key's value or absence, and whether it is in conflict"),
    route("GET", "/v1/attachment", Whole(attachments::get), &[&[KEY], VERSION])
        .is("attachment", "application/octet-stream", "Read an attachment, or one Range of its bytes. It is fetched if it is not here"),
    route("PUT", "/v1/attachment", Whole(attachments::put), &[&[KEY, BRANCH, SETTLES]]).taking(Takes::File)
        .is("attach", "Attached", "Store the body outside the tree, and save a reference to it as a key's value"),
    route("POST", "/v1/attachments/fetch", Whole(attachments::fetch), &[&[FETCH_AT], SCOPE])
        .is("fetch_attachments", "Fetched", "Bring the attachments of a range into the cache"),
    route("POST", "/v1/attachments/purge", Whole(attachments::purge), &[&[REFERENCE]])
        .is("purge_attachment", "Purged", "On a depot: destroy an attachment's bytes on every replica, for good"),
    route("GET", "/v1/scan", Stream(read::scan), &[VERSION, RANGE, SCAN])
        .is("scan", "Entry", "List keys and values, in order"),
    route("GET", "/v1/find", Stream(find::find), &[VERSION, RANGE, FIND])
        .is("find", "Entry", "List the records at a point, in a box, or with a field's value"),
    route("GET", "/v1/indexes", Stream(find::indexes), &[])
        .is("indexes", "Index", "List this replica's indexes of places and fields"),
    route("POST", "/v1/indexes", Whole(find::add_index), &[INDEX, SCOPE])
        .is("add_index", "Index", "Make an index, widen it to more keys, or build a lost one again"),
    route("DELETE", "/v1/indexes", Whole(find::drop_index), &[INDEX])
        .is("drop_index", "IndexName", "Drop an index"),
    route("GET", "/v1/count", Whole(read::count), &[VERSION, RANGE])
        .is("count", "Count", "Count keys, without reading them"),
    route("GET", "/v1/root", Whole(read::root), &[VERSION])
        .is("root", "Version", "Name a version"),
    route("POST", "/v1/save", Whole(write::save), &[&[BRANCH, SETTLES]]).taking(Takes::File)
        .is("save", "Imported", "Save rows of JSON Lines, all or none"),
    route("POST", "/v1/import", Whole(write::import), &[IMPORT, READING, RANGE]).taking(Takes::File)
        .is("import", "Imported", "Save a JSON Lines, CSV, GeoJSON or GeoPackage file of any size, all or none"),
    route("POST", "/v1/supersede", Whole(write::supersede), &[SUPERSEDE, READING]).taking(Takes::File)
        .is("supersede", "Saved", "Replace old keys with a file's records, and note their lineage"),
    route("GET", "/v1/checkout", Whole(working_copy::checkout), &[CHECKOUT, RANGE])
        .is("checkout", GEOPACKAGE, "Make a working copy of a range's features"),
    route("POST", "/v1/checkin", Whole(working_copy::checkin), &[CHECKIN]).taking(Takes::File)
        .is("checkin", GEOPACKAGE, "Save a working copy's edits, and give it back up to date"),
    route("GET", "/v1/diff", Stream(changes::diff), &[DIFF, RANGE])
        .is("diff", "Update", "List the keys that differ between two versions"),
    route("GET", "/v1/watch", Stream(watch::watch), &[WATCH, RANGE])
        .is("watch", "WatchLine", "Follow a branch's changes as they happen"),
    route("GET", "/v1/conflicts", Stream(conflicts::list), &[VERSION, RANGE, CONFLICTS, &[ORIGINS, LIMIT]])
        .is("conflicts", "Conflict", "List open conflicts, with their sides, authors and times"),
    route("GET", "/v1/conflicts/summary", Whole(conflicts::summary), &[VERSION, RANGE, CONFLICTS])
        .is("conflict_summary", "ConflictSummary", "Count open conflicts by author, field and date"),
    route("POST", "/v1/resolve", Whole(conflicts::resolve), &[RESOLVE, RANGE, CONFLICTS])
        .is("resolve", "Resolved", "Settle one conflict or many. With no other choice, the author's side is kept"),
    route("POST", "/v1/commit", Whole(history::commit), &[&[BRANCH, MESSAGE]])
        .is("commit", "Committed", "Fold the saves since the last commit into one"),
    route("POST", "/v1/merge", Whole(history::merge), &[&[SOURCE, BRANCH]])
        .is("merge", "Saved", "Merge a version into the branch"),
    route("POST", "/v1/undo", Whole(history::undo), &[&[BRANCH]])
        .is("undo", "Saved", "Take back the newest save or merge"),
    route("POST", "/v1/revert", Whole(review::revert), &[REVERT, TAKEN_BACK, RANGE])
        .is("revert", "Reverted", "Withdraw the writes of a commit or an author for good, in a commit of its own"),
    route("POST", "/v1/cherry-pick", Whole(history::cherry_pick), &[&[COMMIT, BRANCH]])
        .is("cherry_pick", "Saved", "Save a commit's change on the branch"),
    route("POST", "/v1/integrate", Whole(history::integrate), &[])
        .is("integrate", "Integrated", "On a depot: merge the crews' commits into main now"),
    route("GET", "/v1/policy", Whole(review::policy), &[])
        .is("policy", "Policy", "Say which work the depots hold for review"),
    route("POST", "/v1/policy", Whole(review::change_policy), &[POLICY])
        .is("change_policy", "Policy", "On a depot: change which work is held. What is not mentioned stays"),
    route("GET", "/v1/held", Stream(review::held), &[])
        .is("held", "Held", "On a depot: list the commits that are held for review, with what each does"),
    route("POST", "/v1/accept", Whole(review::accept), &[&[COMMIT]])
        .is("accept", "Integrated", "On a depot: let a held or barred commit merge"),
    route("POST", "/v1/reject", Whole(review::reject), &[&[COMMIT, WHY], TAKEN_BACK, RANGE])
        .is("reject", "Rejected", "On a depot: withdraw a held commit's proposed deletions, or the writes that are named"),
    route("GET", "/v1/log", Stream(history::log), &[VERSION, TAKEN_WITHIN, &[AUTHOR, AFTER_COMMIT, LIMIT]])
        .is("log", "Commit", "List commits, newest first"),
    route("GET", "/v1/show", Stream(changes::show), &[&[COMMIT, MARKS, LIMIT], SAVES_OF_COMMIT, RANGE])
        .is("show", "ShowLine", "Give a commit, and then what it changed"),
    route("GET", "/v1/history", Stream(history::of_key), &[&[KEY], VERSION, &[AFTER_COMMIT, LIMIT]])
        .is("history", "History", "List the commits that wrote a key, newest first"),
    route("GET", "/v1/branches", Stream(names::branches), &[])
        .is("branches", "Named", "List the branches"),
    route("POST", "/v1/branches", Whole(names::create_branch), &[&[NAME], VERSION])
        .is("create_branch", "Named", "Make a local branch"),
    route("DELETE", "/v1/branches", Whole(names::delete_branch), &[&[NAME]])
        .is("delete_branch", "Named", "Delete a local branch"),
    route("GET", "/v1/tags", Stream(names::tags), &[])
        .is("tags", "Named", "List the tags"),
    route("POST", "/v1/tags", Whole(names::create_tag), &[&[NAME], VERSION])
        .is("create_tag", "Named", "Name a version, and keep it readable"),
    route("DELETE", "/v1/tags", Whole(names::delete_tag), &[&[NAME]])
        .is("delete_tag", "DeletedTag", "Delete a tag"),
    route("GET", "/v1/status", Whole(read::status), &[])
        .is("status", "Status", "Say how the replica stands"),
    route("POST", "/v1/wait", Stream(links::wait), &[WAIT])
        .is("wait", "WaitLine", "On a van: answer once its work is delivered, or its mainline is current"),
    route("POST", "/v1/pause", Whole(links::pause), &[])
        .is("pause", "LinkSettings", "Close the links to peers, and open none until resumed"),
    route("POST", "/v1/resume", Whole(links::resume), &[])
        .is("resume", "LinkSettings", "Let the replica use its links again"),
    route("GET", "/v1/settings", Whole(links::settings), &[])
        .is("settings", "LinkSettings", "Give the settings of the links"),
    route("POST", "/v1/settings", Whole(links::change_settings), &[LINKS])
        .is("change_settings", "LinkSettings", "Change the settings of the links"),
    route("GET", "/v1/scope", Whole(scope::get), &[])
        .is("scope", "Scope", "Give the ranges that the replica holds"),
    route("POST", "/v1/scope", Whole(scope::add), &[SCOPE])
        .is("add_to_scope", "Scope", "On a device: hold this range too, from the next sync"),
    route("DELETE", "/v1/scope", Whole(scope::remove), &[SCOPE])
        .is("drop_from_scope", "Scope", "On a device: stop holding this range. No key is deleted"),
    route("PUT", "/v1/scope", Whole(scope::set), &[SCOPE])
        .is("set_scope", "Scope", "On a device: hold just this range, from the next sync"),
    route("GET", "/v1/members", Stream(read::members), &[])
        .is("members", "Member", "List the other replicas, furthest behind first"),
    route("GET", "/", Whole(page::summary::serve), &[]).open_to(Audience::Browsers)
        .is("status_page", "text/html", "The status page"),
    route("GET", "/vans", Whole(page::members::serve), &[VANS]).open_to(Audience::Browsers)
        .is("vans_page", "text/html", "The status page's list of vans"),
    route("GET", "/held", Whole(page::held::serve), &[HELD_PAGE]).open_to(Audience::Browsers)
        .is("held_page", "text/html", "The status page's list of held work, or one held commit"),
    route("POST", "/held", Whole(page::held::decide), &[]).open_to(Audience::Browsers).taking(Takes::Form)
        .is("held_form", "text/html", "Accept or reject from the status page"),
    route("GET", "/conflicts", Whole(page::conflicts::list), &[PAGE_RANGE, CONFLICTS, &[NOTICE, COUNT]]).open_to(Audience::Browsers)
        .is("conflicts_page", "text/html", "The status page's list of conflicts"),
    route("POST", "/conflicts", Whole(page::conflicts::resolve), &[PAGE_RANGE, CONFLICTS]).open_to(Audience::Browsers).taking(Takes::Form)
        .is("conflicts_form", "text/html", "Resolve from the status page"),
    route("GET", "/conflict", Whole(page::conflicts::one), &[CONFLICT_PAGE, CONFLICTS]).open_to(Audience::Browsers)
        .is("conflict_page", "text/html", "The status page of one conflict"),
    route("GET", "/metrics", Whole(metrics::serve), &[])
        .is("metrics", "text/plain", "Metrics for Prometheus"),
    route("GET", "/health", Whole(read::health), &[]).open_to(Audience::Anyone)
        .is("health", "Health", "Say whether the replica is doing its job"),
    route("GET", "/v1/openapi.json", Whole(openapi::serve), &[]).open_to(Audience::Browsers)
        .is("openapi", "OpenApi", "This description"),
];

const fn route(
    method: &'static str,
    path: &'static str,
    handler: Handler,
    parameters: &'static [&'static [Parameter]],
) -> Route {
    let (audience, takes) = (Audience::Programs, Takes::Nothing);
    Route { method, path, handler, parameters, audience, takes, name: "", gives: "", about: "" }
}

impl Route {
    const fn is(self, name: &'static str, gives: &'static str, about: &'static str) -> Route {
        Route { name, gives, about, ..self }
    }

    const fn taking(self, takes: Takes) -> Route {
        Route { takes, ..self }
    }

    const fn open_to(self, audience: Audience) -> Route {
        Route { audience, ..self }
    }

    pub fn parameters(&self) -> impl Iterator<Item = &'static Parameter> + Clone + use<> {
        self.parameters.iter().copied().flatten()
    }

    pub fn is_for_one_key(&self) -> bool {
        matches!(self.path, "/v1/value" | "/v1/entry" | "/v1/attachment")
    }

    /// Whether its answer holds stored values as JSON or HTML, and so may be large.
    pub fn makes_rows(&self) -> bool {
        matches!(self.handler, Stream(_))
            || matches!(
                self.name,
                "entry" | "prove" | "conflict_summary" | "conflicts_page" | "conflict_page" | "held_page"
            )
    }

    /// Whether its answer depends on more than the version that its ETag names.
    pub fn outdates_its_tag(&self) -> bool {
        matches!(self.name, "diff" | "watch" | "log" | "history" | "checkout")
    }

    /// Whether it heeds `If-Match`: it reads, is for one key, or moves a branch.
    pub fn is_conditional(&self) -> bool {
        let has = |name| self.parameters().any(|it| it.name == name);
        self.method == "GET"
            || self.is_for_one_key()
            || (self.method == "POST" && has("branch") && !matches!(self.path, "/v1/branches" | "/v1/tags"))
    }
}
