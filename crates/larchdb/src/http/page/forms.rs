//! Decisions that are made on the page.
//!
//! A browser sends its password with a request from any site. So a form also carries a *seal*, which only a page that
//! was served to the full token has, and which no other site can read or make.

use std::collections::VecDeque;

use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::StatusCode;
use hyper::header::LOCATION;
use maud::{Markup, html};
use parking_lot::Mutex;

use crate::Hash;
use crate::http::call::Call;
use crate::http::problem::{Outcome, Problem};
use crate::http::query::{Kind, Parameter, Query};
use crate::http::token::Access;
use crate::http::{Token, reply};

const MOST_NOTICES: usize = 100;

const fn field(name: &'static str, kind: Kind) -> Parameter {
    Parameter { name, kind, about: "" }
}

const FIELDS: &[Parameter] = &[
    field("seal", Kind::Text),
    field("seen", Kind::Text),
    field("choice", Kind::Text),
    field("first", Kind::Bytes),
    field("last", Kind::Bytes),
    field("commit", Kind::Text),
    field("message", Kind::Text),
    field("saves", Kind::Text),
    field("through", Kind::Text),
    field("only", Kind::Text),
    field("prefix", Kind::Bytes),
];

/// Leave to decide, for the forms of one page.
pub struct Seal(String);

impl Seal {
    /// `None` for a token that may only read. It differs each time, so a proxy's compression gives nothing away.
    pub fn for_page(call: &Call) -> Outcome<Option<Seal>> {
        let seal = || Ok(Seal(Token::read(call.replica())?.seal((call.replica().environment().random)())));
        (call.access == Access::Write).then(seal).transpose()
    }

    /// The hidden fields of a form. `seen` names all that the decision rests on.
    pub fn fields(&self, seen: Hash, others: &[(&str, &[u8])]) -> Markup {
        html! {
            input type="hidden" name="seal" value=(self.0);
            input type="hidden" name="seen" value=(seen);
            @for (name, value) in others { input type="hidden" name={ (name) "_base64" } value=(BASE64_STANDARD.encode(value)); }
        }
    }
}

pub fn read_only_hint() -> Markup {
    html! { p.hint { "This token may only read. To decide here, sign in with the one that " code { "larch token" } " prints." } }
}

/// The last few forms that were sent, each with the page that it led to.
#[derive(Default)]
pub struct Decided(Mutex<VecDeque<(blake3::Hash, String)>>);

/// Has a form decided, one at a time. One that is sent again, as by a double click, gets its first answer.
pub fn decide_once(call: &Call, decide: impl FnOnce(&Call, Query) -> Outcome<(String, Markup)>) -> Outcome {
    // No two pages have the same seal.
    let (form, name) = (read(call)?, blake3::hash(&call.upload.bytes));
    let mut decided = call.shared.decided.0.lock();
    if let Some((_, page)) = decided.iter().find(|it| it.0 == name) {
        return Ok(redirect(page));
    }
    let (page, notice) = decide(call, form)?;
    decided.truncate(MOST_NOTICES);
    decided.push_front((name, with_notice(call, &page, notice)));
    Ok(redirect(&decided[0].1))
}

/// The fields of a form that came from one of this server's pages.
fn read(call: &Call) -> Outcome<Query> {
    let form = Query::parse(&String::from_utf8_lossy(&call.upload.bytes), FIELDS.iter())?;
    let is_from_here = call.headers.get("sec-fetch-site").is_none_or(|site| site == "same-origin");
    if !is_from_here || !Token::read(call.replica())?.has_sealed(form.text("seal").unwrap_or_default()) {
        let message = "this did not come from a form of this page, so nothing was changed";
        return Err(Problem::new(StatusCode::FORBIDDEN, "refused", message));
    }
    Ok(form)
}

/// What came of the last few decisions. A link names one by its number, so no other site can put words on the page.
#[derive(Default)]
pub struct Notices(Mutex<VecDeque<(u32, Markup)>>);

pub fn done(text: Markup) -> Markup {
    html! { section.notice.current role="status" { (text) } }
}

pub fn not_done(why: Markup) -> Markup {
    html! { section.notice.bad role="alert" { b { "Nothing was changed." } " " (why) } }
}

/// A link to `page` that shows `notice`. The browser is sent on to it, so reloading decides nothing.
fn with_notice(call: &Call, page: &str, notice: Markup) -> String {
    let [a, b, c, d, ..] = (call.replica().environment().random)();
    let (number, mut notices) = (u32::from_le_bytes([a, b, c, d]), call.shared.notices.0.lock());
    notices.truncate(MOST_NOTICES);
    notices.push_front((number, notice));
    format!("{page}{}notice={number}", if page.contains('?') { '&' } else { '?' })
}

pub fn notice(call: &Call) -> Option<Markup> {
    let number = call.query.parsed::<u32>("notice")?;
    call.shared.notices.0.lock().iter().find(|it| it.0 == number).map(|it| it.1.clone())
}

pub fn redirect(page: &str) -> reply::Reply {
    let mut reply = reply::with_status(StatusCode::SEE_OTHER, reply::whole("text/plain", ""));
    reply::set(reply.headers_mut(), LOCATION, page);
    reply
}
