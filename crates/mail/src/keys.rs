//! The key to which a node's letters are encrypted.
//!
//! It is derived from the node's own key, by HPKE's `DeriveKeyPair`. So every node has had one from
//! its first day, no secret has to travel, and revoking a certificate revokes both.

use corvid_link::Credentials;
use hpke::kem::X25519HkdfSha256;
use hpke::{Kem as _, Serializable};
use serde::{Deserialize, Serialize};

pub(crate) type Kem = X25519HkdfSha256;
pub(crate) type SecretKey = <Kem as hpke::Kem>::PrivateKey;
pub(crate) const KEY_BYTES: usize = 32;

/// As text, it is the two parts in hexadecimal with a colon between them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct PublicKey {
    /// That of the certificate with which it stands or falls.
    pub(crate) fingerprint: String,
    pub(crate) bytes: [u8; KEY_BYTES],
}

pub(crate) fn derive(credentials: &Credentials) -> (SecretKey, PublicKey) {
    let (secret, public) = Kem::derive_keypair(&credentials.secret());
    (secret, PublicKey { fingerprint: credentials.fingerprint(), bytes: public.to_bytes().into() })
}

impl PublicKey {
    pub fn of(credentials: &Credentials) -> Self {
        derive(credentials).1
    }
}

impl From<PublicKey> for String {
    fn from(key: PublicKey) -> Self {
        format!("{}:{}", key.fingerprint, hex::encode(key.bytes))
    }
}

impl TryFrom<String> for PublicKey {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let part = |digits| <[u8; KEY_BYTES]>::try_from(hex::decode(digits).ok()?).ok();
        let parts = text.split_once(':').and_then(|(first, second)| part(first).zip(part(second)));
        let (fingerprint, bytes) =
            parts.ok_or("a key for letters is twice 64 hexadecimal digits, joined by a colon")?;
        Ok(Self { fingerprint: hex::encode(fingerprint), bytes })
    }
}
