//! How each kind of failure reaches a client.

use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use corvid_api::{Code, Problem};
use corvid_core::io::Refusal;
use corvid_core::plan::NameError;

use crate::Stopped;

pub type Result<T> = std::result::Result<T, Refused>;

#[derive(Debug)]
pub struct Refused(pub Problem);

pub fn refuse(code: Code, message: impl ToString) -> Refused {
    Refused(Problem::new(code, message))
}

pub fn invalid(message: impl ToString) -> Refused {
    refuse(Code::Invalid, message)
}

/// Tells every caller that the node is unavailable. No connection is kept, since it would go on doing so.
pub async fn refuse_all(
    listener: &std::net::TcpListener,
    message: &'static str,
) -> std::io::Result<()> {
    listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::from_std(listener.try_clone()?)?;
    let answer =
        move || async move { ([("connection", "close")], refuse(Code::Unavailable, message)) };
    axum::serve(listener, axum::Router::new().fallback(answer)).await
}

impl IntoResponse for Refused {
    fn into_response(self) -> Response {
        let code = self.0.code;
        let status = StatusCode::from_u16(code.http_status()).expect("each code has a real status");
        let challenge =
            (code == Code::Unauthorized).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        (status, challenge, Json(self.0)).into_response()
    }
}

impl From<Problem> for Refused {
    fn from(problem: Problem) -> Self {
        Self(problem)
    }
}

impl From<Stopped> for Refused {
    fn from(stopped: Stopped) -> Self {
        refuse(Code::Unavailable, stopped)
    }
}

impl From<NameError> for Refused {
    fn from(error: NameError) -> Self {
        invalid(error)
    }
}

impl From<Refusal> for Refused {
    fn from(refusal: Refusal) -> Self {
        let code = match refusal {
            Refusal::Full { .. } | Refusal::FullForRepeat(_) => Code::Full,
            Refusal::NameTaken(_)
            | Refusal::OtherAttributes(_)
            | Refusal::HigherPriority(..)
            | Refusal::Sealed { .. } => Code::NameTaken,
            Refusal::UnknownPlan(_) => Code::Unknown,
            Refusal::Incomplete { .. } => Code::Incomplete,
            Refusal::Unreadable(_) => Code::Damaged,
            Refusal::Invalid(_) | Refusal::OutputTaken { .. } => Code::Invalid,
        };
        refuse(code, refusal)
    }
}

impl From<corvid_store::Error> for Refused {
    fn from(error: corvid_store::Error) -> Self {
        let code = match error {
            corvid_store::Error::Full { .. } => Code::Full,
            corvid_store::Error::Mismatch { .. } => Code::Damaged,
            _ => Code::Unavailable,
        };
        refuse(code, error)
    }
}
