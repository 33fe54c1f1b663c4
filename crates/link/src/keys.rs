//! The fleet's certificate authority, and the credentials that it issues to nodes.

use std::path::{Path, PathBuf};
use std::{fs, io};

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ED25519, SigningKey,
};
use ring::digest::{SHA256, digest};
use ring::signature::{ED25519, ED25519_PUBLIC_KEY_LEN, UnparsedPublicKey};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::ParsedCertificate;

use crate::files::write_private;

const AUTHORITY_CERTIFICATE: &str = "ca.pem";
const AUTHORITY_KEY: &str = "ca.key";
const NODE_CERTIFICATE: &str = "node.pem";
const NODE_KEY: &str = "node.key";

/// A second name in every node's certificate, for calling a node whose own name is not yet known.
pub(crate) const ANY_NODE: &str = "node.corvid";
/// Leads what is signed, so that a signed text cannot pass for a certificate.
const SIGNED_TEXT: &str = "corvid signed text\n";

#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    #[error("{} holds no usable key or certificate: {cause}", path.display())]
    Unusable { path: PathBuf, cause: String },
    #[error("cannot make a key or certificate: {0}")]
    Generate(#[from] rcgen::Error),
}

/// Signs nodes' certificates and the fleet file. Its key stays with the operator: no node needs it.
pub struct Authority {
    certificate: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    pub fn generate() -> Result<Self, KeyError> {
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let certificate = authority_params().self_signed(&key)?.pem();
        Ok(Self { certificate, issuer: Issuer::new(authority_params(), key) })
    }

    pub fn exists_in(dir: &Path) -> bool {
        dir.join(AUTHORITY_KEY).exists()
    }

    pub fn load(dir: &Path) -> Result<Self, KeyError> {
        let path = dir.join(AUTHORITY_KEY);
        let key = KeyPair::from_pem(&read_pem::<PrivateKeyDer>(&path)?)
            .map_err(|cause| KeyError::Unusable { path, cause: cause.to_string() })?;
        let certificate = read_pem::<CertificateDer>(&dir.join(AUTHORITY_CERTIFICATE))?;
        Ok(Self { certificate, issuer: Issuer::new(authority_params(), key) })
    }

    pub fn save(&self, dir: &Path) -> Result<(), KeyError> {
        write_private(&dir.join(AUTHORITY_CERTIFICATE), &self.certificate)?;
        write_private(&dir.join(AUTHORITY_KEY), &self.issuer.key().serialize_pem())
    }

    /// Makes a fresh key, and a certificate that lets its holder speak as `node` and no other.
    pub fn issue(&self, node: &str) -> Result<Credentials, KeyError> {
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let mut params = CertificateParams::new([host_name(node), ANY_NODE.into()])?;
        params.distinguished_name = common_name(node);
        Ok(Credentials {
            authority: self.certificate.clone(),
            certificate: params.signed_by(&key, &self.issuer)?.pem(),
            key: key.serialize_pem(),
        })
    }

    /// The signature, in hexadecimal.
    pub fn sign(&self, text: &str) -> Result<String, KeyError> {
        Ok(hex::encode(self.issuer.key().sign([SIGNED_TEXT, text].concat().as_bytes())?))
    }

    pub fn issued(&self, credentials: &Credentials) -> bool {
        self.certificate == credentials.authority
    }
}

fn authority_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = common_name("corvid fleet authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

fn common_name(name: &str) -> DistinguishedName {
    let mut distinguished = DistinguishedName::new();
    distinguished.push(DnType::CommonName, name);
    distinguished
}

/// What one node needs to prove its name and to check its peers'. Each field is valid PEM.
#[derive(Clone)]
pub struct Credentials {
    authority: String,
    certificate: String,
    key: String,
}

impl Credentials {
    pub fn exist_in(dir: &Path) -> bool {
        dir.join(NODE_KEY).exists()
    }

    pub fn load(dir: &Path) -> Result<Self, KeyError> {
        Ok(Self {
            authority: read_pem::<CertificateDer>(&dir.join(AUTHORITY_CERTIFICATE))?,
            certificate: read_pem::<CertificateDer>(&dir.join(NODE_CERTIFICATE))?,
            key: read_pem::<PrivateKeyDer>(&dir.join(NODE_KEY))?,
        })
    }

    /// That of the certificate in a folder, which may have lost its key.
    pub fn fingerprint_in(dir: &Path) -> Result<String, KeyError> {
        Ok(fingerprint(&checked_pem(&read_pem::<CertificateDer>(&dir.join(NODE_CERTIFICATE))?)))
    }

    /// An old key goes first and the new one comes last, so a folder that has one holds a pair.
    pub fn save(&self, dir: &Path) -> Result<(), KeyError> {
        if Self::exist_in(dir) {
            let path = dir.join(NODE_KEY);
            std::fs::remove_file(&path).map_err(|cause| KeyError::File { path, cause })?;
        }
        write_private(&dir.join(AUTHORITY_CERTIFICATE), &self.authority)?;
        write_private(&dir.join(NODE_CERTIFICATE), &self.certificate)?;
        write_private(&dir.join(NODE_KEY), &self.key)
    }

    /// The SHA-256 of the certificate, by which it can be revoked.
    pub fn fingerprint(&self) -> String {
        fingerprint(&self.certificate())
    }

    /// The same of the authority's.
    pub fn authority_fingerprint(&self) -> String {
        fingerprint(&self.authority())
    }

    /// Whether this is what [`Authority::sign`] gives for the text.
    pub fn authority_signed(&self, text: &str, signature: &str) -> bool {
        let bytes = [SIGNED_TEXT, text].concat();
        hex::decode(signature).is_ok_and(|it| has_signed(&self.authority(), bytes.as_bytes(), &it))
    }

    /// The private key, from which the node's other keys are derived.
    pub fn secret(&self) -> Vec<u8> {
        self.key().secret_der().to_vec()
    }

    pub(crate) fn authority(&self) -> CertificateDer<'static> {
        checked_pem(&self.authority)
    }

    pub(crate) fn certificate(&self) -> CertificateDer<'static> {
        checked_pem(&self.certificate)
    }

    pub(crate) fn key(&self) -> PrivateKeyDer<'static> {
        checked_pem(&self.key)
    }
}

/// Whether the certificate's key made this signature.
pub(crate) fn has_signed(certificate: &CertificateDer<'_>, bytes: &[u8], signature: &[u8]) -> bool {
    let Ok(parsed) = ParsedCertificate::try_from(certificate) else { return false };
    // An Ed25519 key's encoding ends with the key itself (RFC 8410).
    let info = parsed.subject_public_key_info();
    let key = info.last_chunk::<ED25519_PUBLIC_KEY_LEN>();
    key.is_some_and(|key| UnparsedPublicKey::new(&ED25519, key).verify(bytes, signature).is_ok())
}

/// The DNS name in a node's certificate. It is a hash, because a node's own name need not be a
/// valid DNS name, and DNS names ignore case.
pub(crate) fn host_name(node: &str) -> String {
    format!("n{}.corvid", &sha256_hex(node.as_bytes())[..32])
}

pub(crate) fn fingerprint(certificate: &CertificateDer<'_>) -> String {
    sha256_hex(certificate)
}

fn sha256_hex(bytes: &[u8]) -> String {
    hex::encode(digest(&SHA256, bytes))
}

fn checked_pem<T: PemObject>(text: &str) -> T {
    T::from_pem_slice(text.as_bytes()).expect("credentials are checked when they are loaded")
}

fn read_pem<T: PemObject>(path: &Path) -> Result<String, KeyError> {
    let text =
        fs::read_to_string(path).map_err(|cause| KeyError::File { path: path.into(), cause })?;
    match T::from_pem_slice(text.as_bytes()) {
        Ok(_) => Ok(text),
        Err(cause) => Err(KeyError::Unusable { path: path.into(), cause: cause.to_string() }),
    }
}
