//! A request's credential. It is checked for as long as the request lasts, so that a rotation ends open ones too.

use std::io;

use base64::prelude::{BASE64_STANDARD, Engine};
use futures::StreamExt;
use http_body_util::{BodyExt, BodyStream, StreamBody};
use hyper::body::Body;
use hyper::{HeaderMap, StatusCode, header};

use super::Token;
use super::problem::{Outcome, Problem};
use super::reply::Reply;
use super::routes::Audience;
use super::token::Access;
use crate::{Error, Replica};

#[derive(Clone)]
pub struct Pass {
    replica: Replica,
    audience: Audience,
    offered: Option<Vec<u8>>,
}

impl Pass {
    /// A browser resends a Basic password unasked, from any site, so only pages take one, and their forms need a seal too.
    pub fn of(replica: &Replica, headers: &HeaderMap, audience: Audience) -> Pass {
        let offered = headers.get(header::AUTHORIZATION).and_then(|it| it.to_str().ok()?.split_once(' '));
        let offered = offered.and_then(|(scheme, text)| match audience {
            _ if scheme.eq_ignore_ascii_case("bearer") => Some(text.trim().into()),
            Audience::Browsers if scheme.eq_ignore_ascii_case("basic") => {
                let pair = BASE64_STANDARD.decode(text.trim()).ok()?;
                pair.rsplit(|&byte| byte == b':').next().map(Vec::from)
            }
            _ => None,
        });
        Pass { replica: replica.clone(), audience, offered }
    }

    /// What it allows now. The token's file is read each time, and if that is gone, no one is admitted.
    pub fn check(&self) -> Outcome<Access> {
        if self.audience == Audience::Anyone {
            return Ok(Access::Read);
        }
        self.offered.as_ref().and_then(|offered| Token::read(&self.replica).ok()?.allows(offered)).ok_or_else(|| {
            let message = "this needs the token that `larch token` prints: send `Authorization: Bearer TOKEN`, \
                           or give it to the status page as the password";
            Problem::new(StatusCode::UNAUTHORIZED, "unauthorized", message)
        })
    }

    /// What to say of a request that was admitted and has failed. If the token has been replaced, that is why.
    pub fn blame(&self, problem: Problem) -> Problem {
        self.check().err().unwrap_or(problem)
    }

    /// For a write that may wait for its branch, behind a transaction of any length.
    pub fn permit(&self) -> impl Fn() -> crate::Result<()> + Send + Sync + use<> {
        let pass = self.clone();
        move || pass.check().map(drop).map_err(|problem| Error::Invalid(problem.message))
    }

    /// Cuts a reply that is made in pieces, at the first one after a rotation.
    pub fn guard(self, reply: Reply) -> Reply {
        if reply.body().size_hint().exact().is_some() {
            return reply;
        }
        let allowed = move |frame| self.check().map_err(|it| io::Error::other(it.message)).and(frame);
        reply.map(|body| StreamBody::new(BodyStream::new(body).map(allowed)).boxed_unsync())
    }
}
