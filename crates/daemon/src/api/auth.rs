//! Every call must present the node's credential.

use std::path::Path;
use std::{fs, io};

use axum::extract::{ConnectInfo, Request, State};
use axum::http::header::AUTHORIZATION;
use axum::middleware::Next;
use axum::response::Response;
use corvid_api::Code;

use super::door::Caller;
use super::refusal::{Result, refuse};

/// A shorter one could be guessed, and an empty one would let anybody in.
const SHORTEST: usize = 16;

/// The credential's hash. Those compare in constant time, and hide the credential's length too.
#[derive(Clone, Copy)]
pub struct Credential(blake3::Hash);

impl Credential {
    pub fn load(path: &Path) -> io::Result<Self> {
        let flawed =
            |cause| io::Error::other(format!("the credential {}: {cause}", path.display()));
        let text = fs::read_to_string(path).map_err(|error| flawed(error.to_string()))?;
        let secret = text.trim().as_bytes();
        if secret.len() < SHORTEST || !secret.iter().all(u8::is_ascii_graphic) {
            return Err(flawed(format!(
                "it must be one word of {SHORTEST} or more ASCII characters"
            )));
        }
        Ok(Self(blake3::hash(secret)))
    }

    fn admits(self, request: &Request) -> Option<bool> {
        let (scheme, secret) =
            request.headers().get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
        Some(scheme.eq_ignore_ascii_case("bearer") && blake3::hash(secret.as_bytes()) == self.0)
    }
}

pub async fn require(
    State(credential): State<Credential>,
    ConnectInfo(caller): ConnectInfo<Caller>,
    request: Request,
    next: Next,
) -> Result<Response> {
    match credential.admits(&request) {
        Some(true) => {
            caller.trust();
            Ok(next.run(request).await)
        }
        Some(false) => Err(refuse(Code::Unauthorized, "the credential is not this node's")),
        None => {
            Err(refuse(Code::Unauthorized, "send the header `Authorization: Bearer CREDENTIAL`"))
        }
    }
}
