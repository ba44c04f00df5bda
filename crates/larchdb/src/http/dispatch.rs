//! From a request to its handler: the route, the credential, the parameters and the body.

use std::sync::Arc;
use std::time::Instant;

use hyper::body::Incoming;
use hyper::header::{self, HeaderName, HeaderValue};
use hyper::http::request::Parts;
use hyper::{Method, Request, StatusCode};
use itertools::Itertools;
use tokio::sync::oneshot;

use super::api::value::is_for_a_small_value;
use super::call::Call;
use super::conditions::Conditions;
use super::connections::Seat;
use super::lines::Lines;
use super::page::errors::Reader;
use super::pass::Pass;
use super::problem::{Outcome, Problem, TASK};
use super::query::Query;
use super::reply::{self, Reply};
use super::routes::{Audience, Handler, ROUTES, Route};
use super::server::Shared;
use super::token::Access;
use super::upload::{Takes, Upload, check_plain};

const ON_EVERY_REPLY: [(HeaderName, &str); 2] =
    [(header::CACHE_CONTROL, "no-store"), (header::X_CONTENT_TYPE_OPTIONS, "nosniff")];

pub async fn answer(shared: Arc<Shared>, seat: Arc<Seat>, request: Request<Incoming>) -> Reply {
    let (started, (head, body)) = (Instant::now(), request.into_parts());
    let method = if head.method == Method::HEAD { "GET" } else { head.method.as_str() };
    let at_path = || ROUTES.iter().filter(|route| route.path == head.uri.path());
    let route = at_path().find(|route| route.method == method);
    let reader = Reader::of(&head);
    let stray = if matches!(reader, Reader::Program) { Audience::Programs } else { Audience::Browsers };
    let audience = at_path().next().map_or(stray, |route| route.audience);
    let pass = Pass::of(shared.node.replica(), &head.headers, audience);
    let upload = Upload::new(body, head.headers.contains_key(header::EXPECT), pass.clone());

    let mut reply = match (pass.check(), route) {
        (Err(problem), _) => challenge(reader.tell(&problem), audience),
        (Ok(Access::Read), Some(route)) if route.method != "GET" => {
            reader.tell(&Problem::new(StatusCode::FORBIDDEN, "refused", "this token may only read"))
        }
        (Ok(access), Some(route)) => {
            attend(shared.clone(), &seat, route, (head, access, pass.clone()), upload)
                .await
                .unwrap_or_else(|it| reader.tell(&pass.blame(it)))
        }
        (Ok(_), None) if at_path().next().is_none() => reader.not_found(head.uri.path()),
        (Ok(_), None) => wrong_method(&at_path().map(|route| route.method).join(", ")),
    };
    reply.headers_mut().extend(ON_EVERY_REPLY.map(|(name, value)| (name, HeaderValue::from_static(value))));
    // The operation's name stands for the URL, which may hold keys or a misplaced token.
    let (operation, status) = (route.map_or("unknown", |route| route.name), reply.status().as_u16());
    shared.requests.note(operation, status, started.elapsed());
    tracing::debug!(operation, status, micros = started.elapsed().as_micros() as u64, "answered");
    reply
}

fn challenge(mut reply: Reply, audience: Audience) -> Reply {
    let scheme = if audience == Audience::Browsers { "Basic" } else { "Bearer" };
    reply::set(reply.headers_mut(), header::WWW_AUTHENTICATE, format_args!("{scheme} realm=\"larch\""));
    reply
}

fn wrong_method(methods: &str) -> Reply {
    let mut reply = Problem::new(StatusCode::METHOD_NOT_ALLOWED, "invalid", format!("use {methods}")).reply();
    reply::set(reply.headers_mut(), header::ALLOW, methods);
    reply
}

async fn attend(
    shared: Arc<Shared>,
    seat: &Arc<Seat>,
    route: &'static Route,
    (head, access, pass): (Parts, Access, Pass),
    upload: Upload,
) -> Outcome {
    // Whoever has no token gains no hold on a connection.
    let at_work =
        (route.audience != Audience::Anyone).then(|| seat.begin_work(route.method == "GET")).transpose()?;
    let conditions = Conditions::of(&head.headers)?;
    if !route.is_conditional() && !conditions.is_empty() {
        return Err(Problem::invalid("this operation takes neither If-Match nor If-None-Match"));
    } else if route.outdates_its_tag() && conditions.if_none_match.is_some() {
        return Err(Problem::invalid("this answer can change under one ETag, so If-None-Match is refused"));
    }
    check_plain(&head.headers)?;
    let reply = run(shared, seat, route, (head, access, pass), conditions.clone(), upload).await?;
    let is_judged = route.method != "GET" || route.is_for_one_key();
    Ok(reply::keeping(at_work, if is_judged { reply } else { conditions.judge(reply) }))
}

async fn run(
    shared: Arc<Shared>,
    seat: &Arc<Seat>,
    route: &'static Route,
    (head, access, pass): (Parts, Access, Pass),
    conditions: Conditions,
    mut upload: Upload,
) -> Outcome {
    let query = Query::parse(head.uri.query().unwrap_or_default(), route.parameters())?;
    let is_stream = matches!(route.handler, Handler::Lines(_));
    upload.receive(route.takes, &shared.uploads).await?;
    let turn = if route.makes_rows() { Some(shared.room.turn().await) } else { None };
    let (lines_turn, _whole_turn) = if is_stream { (turn, None) } else { (None, turn) };
    let reader = Reader::of(&head);
    let mut call = Call {
        shared: shared.clone(),
        access,
        pass: pass.clone(),
        seat: seat.clone(),
        query,
        headers: head.headers,
        conditions,
        upload,
    };
    // Streams and files need the connection to keep moving. And the allocator keeps what a large row
    // took for the thread that made it, which must not be one that a connection keeps alive.
    let needs_thread = is_stream
        || route.takes == Takes::File
        || route.path.starts_with("/v1/attachment")
        || route.gives == reply::GEOPACKAGE
        || (route.makes_rows() && !is_for_a_small_value(&call));
    let (done, answered) = oneshot::channel();
    let work = move || {
        let problem = match route.handler {
            Handler::Whole(handle) => match handle(&mut call) {
                Ok(reply) => return drop(done.send(reply)),
                Err(problem) => {
                    let problem = call.pass.blame(problem);
                    _ = done.send(reader.tell(&problem));
                    problem
                }
            },
            Handler::Lines(handle) => {
                let mut lines = Lines::new(&call, done, head.version, lines_turn);
                let outcome = handle(&call, &mut lines);
                lines.finish(&outcome);
                let Err(problem) = outcome else { return };
                problem
            }
        };
        if let Some(fault) = problem.fault {
            call.shared.node.note_failure(TASK, *fault);
        }
    };
    if needs_thread {
        shared.pool.spawn_blocking(work);
    } else {
        work();
    }
    let reply = answered.await.map_err(|_| {
        Problem::new(StatusCode::INTERNAL_SERVER_ERROR, "bug", "the request failed; see the log")
    })?;
    let reply = if route.method == "GET" { seat.room.hold(reply).await? } else { reply };
    // Lines check the pass themselves, so that they can say why they end.
    Ok(if is_stream { reply } else { pass.guard(reply) })
}
