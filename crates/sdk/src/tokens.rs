//! Asking the app for admission tokens, whenever the device wants one.

use std::task::{Context, Poll};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tessellate_trust::parse_token;
use tessellate_wire::UserId;
use tessellate_wire::admission::AdmissionToken;

type Answer = BoxFuture<'static, Result<String, String>>;

pub(crate) struct Tokens {
    source: Box<dyn FnMut(UserId) -> Answer + Send>,
    answer: Option<Answer>,
}

impl Tokens {
    pub fn new(source: impl FnMut(UserId) -> Answer + Send + 'static) -> Tokens {
        Tokens { source: Box::new(source), answer: None }
    }

    /// Gives up on any earlier request.
    pub fn ask(&mut self, user: UserId) {
        self.answer = Some((self.source)(user));
    }

    /// `None` if the app could not get a token.
    pub fn poll_answer(&mut self, cx: &mut Context) -> Poll<Option<AdmissionToken>> {
        let Some(Poll::Ready(text)) = self.answer.as_mut().map(|answer| answer.poll_unpin(cx)) else {
            return Poll::Pending;
        };
        self.answer = None;
        let token = text.and_then(|text| parse_token(&text).map_err(|error| error.0));
        Poll::Ready(token.inspect_err(|error| tracing::warn!(error, "the app gave no admission token")).ok())
    }
}
