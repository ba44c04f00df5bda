//! Failed requests, for someone who is using a browser.

use hyper::StatusCode;
use hyper::header::ACCEPT;
use hyper::http::request::Parts;
use maud::html;

use super::words::sentence;
use super::{TABS, document, forms};
use crate::http::problem::Problem;
use crate::http::reply::{self, Reply};

/// How to word an error.
pub enum Reader {
    Program,
    /// With the way from the request's path to the first page.
    Person(String),
}

impl Reader {
    pub fn of(request: &Parts) -> Reader {
        let accepted = request.headers.get(ACCEPT).and_then(|it| it.to_str().ok()).unwrap_or_default();
        let path = request.uri.path();
        match accepted.contains("text/html") && !path.starts_with("/v1/") {
            true => {
                Reader::Person(format!("./{}", "../".repeat(path.matches('/').count().saturating_sub(1))))
            }
            false => Reader::Program,
        }
    }

    pub fn tell(&self, problem: &Problem) -> Reply {
        let (mut reply, Reader::Person(home)) = (problem.reply(), self) else { return problem.reply() };
        let title = problem.status.canonical_reason().unwrap_or("Error");
        let body = html! {
            header { h1 { "Larch" } }
            main { section { h2 { (title) } p.text { (sentence(&problem.message)) } p.hint { a href=(home) { "Go to the overview" } } } }
        };
        let page = document(title, html! {}, body);
        reply.headers_mut().extend(page.headers().clone());
        reply.map(|_| page.into_body())
    }

    /// For a path that is nobody's. One that is nearly a page's leads there.
    pub fn not_found(&self, path: &str) -> Reply {
        let Reader::Person(home) = self else {
            return Problem::not_found("there is no such operation; /v1/openapi.json lists them").reply();
        };
        let meant = path.trim_matches('/').trim_end_matches(".html");
        match TABS.iter().map(|tab| tab.1).find(|page| *page == meant || page.is_empty() && meant == "index")
        {
            Some(page) => forms::redirect(&format!("{home}{page}")),
            None => reply::with_status(
                StatusCode::NOT_FOUND,
                self.tell(&Problem::not_found("there is no such page")),
            ),
        }
    }
}
