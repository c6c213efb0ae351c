//! The cluster's certificate authority, and what a certificate says about its holder.
//!
//! Node 7's certificate names `7.node.baton`, and `7.storage.baton` too if it may store. Ordinary
//! TLS name checks then prove both who a peer is and what it may do. Certificates are checked against a
//! fixed date, so a wrong wall clock cannot cut a node off.

use std::{
    fs::{self, OpenOptions},
    io::{self, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use baton_wire::{NodeId, Role};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::pki_types::{CertificateDer, pem::PemObject};

const AUTHORITY_CERTIFICATE: &str = "ca.pem";
const AUTHORITY_KEY: &str = "ca.key";
const NODE_CERTIFICATE: &str = "node.pem";
const NODE_KEY: &str = "node.key";

#[derive(Debug, thiserror::Error)]
pub enum CertificateError {
    #[error("{0}: {1}")]
    File(PathBuf, io::Error),
    #[error("{0} can be read by other users; run `chmod 600 {0}`")]
    Exposed(String),
    #[error("{0} exists, and keys are never overwritten; move it away if its cluster is gone")]
    Exists(PathBuf),
    #[error("cannot make a certificate: {0}")]
    Make(#[from] rcgen::Error),
    #[error("a certificate or key is damaged: {0}")]
    Damaged(#[from] rustls::pki_types::pem::Error),
    #[error("a certificate or key is unusable: {0}")]
    Unusable(#[from] rustls::Error),
    #[error("the certificate does not name a node")]
    Nameless,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rights {
    /// It may vote, store and administer.
    Storage,
    /// It may only mount, and look on.
    Workstation,
}

impl Rights {
    pub fn allow(self, role: Role) -> bool {
        self == Self::Storage || role.is_for_workstations()
    }
}

/// The holder of a certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    pub node: NodeId,
    pub rights: Rights,
}

impl Identity {
    /// Reads a certificate without verifying it.
    pub(crate) fn of(certificate: &CertificateDer<'_>) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let names = || certificate.valid_dns_names();
        let node = NodeId(names().find_map(|name| name.strip_suffix(".node.baton")?.parse().ok())?);
        let stores = names().any(|name| name == name_for(node, Role::Store));
        Some(Self { node, rights: if stores { Rights::Storage } else { Rights::Workstation } })
    }
}

/// The name that a node's certificate must have for it to play this role.
pub(crate) fn name_for(node: NodeId, role: Role) -> String {
    match role {
        Role::Mount => format!("{node}.node.baton"),
        _ => format!("{node}.storage.baton"),
    }
}

/// Whoever holds this can admit nodes to the cluster.
pub struct Authority {
    certificate: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    pub fn generate() -> Result<Self, CertificateError> {
        Self::with_key(new_key()?)
    }

    /// The same secret gives the same authority. So two machines that share nothing but a secret
    /// can each issue themselves a certificate, and then talk like any two nodes.
    pub fn from_secret(secret: &[u8; 32]) -> Result<Self, CertificateError> {
        // How PKCS #8 introduces an Ed25519 key (RFC 8410, section 7).
        const PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
        Self::with_key(KeyPair::try_from([PREFIX, secret].concat())?)
    }

    fn with_key(key: KeyPair) -> Result<Self, CertificateError> {
        let certificate = authority_params().self_signed(&key)?.pem();
        Ok(Self { certificate, issuer: Issuer::new(authority_params(), key) })
    }

    pub fn load(dir: &Path) -> Result<Self, CertificateError> {
        let key = KeyPair::from_pem(&read_secret(&dir.join(AUTHORITY_KEY))?)?;
        let certificate = read(&dir.join(AUTHORITY_CERTIFICATE))?;
        Ok(Self { certificate, issuer: Issuer::new(authority_params(), key) })
    }

    pub fn save(&self, dir: &Path) -> Result<(), CertificateError> {
        let key = self.issuer.key().serialize_pem();
        save_secrets(dir, &[(AUTHORITY_CERTIFICATE, &self.certificate), (AUTHORITY_KEY, &key)])
    }

    pub fn certificate(&self) -> &str {
        &self.certificate
    }

    pub fn is_that_of(&self, credentials: &Credentials) -> bool {
        self.certificate.split_whitespace().eq(credentials.authority.split_whitespace())
    }

    pub fn issue(
        &self,
        Identity { node, rights }: Identity,
    ) -> Result<Credentials, CertificateError> {
        let roles = [Role::Mount, Role::Store].into_iter().filter(|role| rights.allow(*role));
        let names: Vec<_> = roles.map(|role| name_for(node, role)).collect();
        let mut params = CertificateParams::new(names)?;
        params.distinguished_name.push(DnType::CommonName, format!("BatonFS node {node}"));
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = new_key()?;
        Ok(Credentials {
            authority: self.certificate.clone(),
            certificate: params.signed_by(&key, &self.issuer)?.pem(),
            key: key.serialize_pem(),
        })
    }
}

/// The library's default, P-384, makes a handshake many times dearer, and a council seat has three
/// to do for every node when a cluster starts.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn authority_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "BatonFS cluster");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::DigitalSignature];
    params
}

/// What a node needs to prove itself and to check others, all as PEM. It has no `Debug`, so that
/// the key cannot reach a log.
#[derive(Clone)]
pub struct Credentials {
    pub authority: String,
    pub certificate: String,
    pub key: String,
}

impl Credentials {
    pub fn load(dir: &Path) -> Result<Self, CertificateError> {
        Ok(Self {
            authority: read(&dir.join(AUTHORITY_CERTIFICATE))?,
            certificate: read(&dir.join(NODE_CERTIFICATE))?,
            key: read_secret(&dir.join(NODE_KEY))?,
        })
    }

    pub fn save(&self, dir: &Path) -> Result<(), CertificateError> {
        let Self { authority, certificate, key } = self;
        save_secrets(
            dir,
            &[(AUTHORITY_CERTIFICATE, authority), (NODE_CERTIFICATE, certificate), (NODE_KEY, key)],
        )
    }

    /// Fails if [`Self::save`] would find its files there already.
    pub fn ensure_none_in(dir: &Path) -> Result<(), CertificateError> {
        ensure_missing(dir, [NODE_KEY, NODE_CERTIFICATE, AUTHORITY_CERTIFICATE])
    }

    /// Undoes [`Self::save`].
    pub fn remove_from(dir: &Path) -> io::Result<()> {
        let names = [NODE_KEY, NODE_CERTIFICATE, AUTHORITY_CERTIFICATE];
        names.into_iter().try_for_each(|name| fs::remove_file(dir.join(name)))
    }

    pub fn identity(&self) -> Result<Identity, CertificateError> {
        let certificate = CertificateDer::from_pem_slice(self.certificate.as_bytes())?;
        Identity::of(&certificate).ok_or(CertificateError::Nameless)
    }
}

fn read(path: &Path) -> Result<String, CertificateError> {
    fs::read_to_string(path).map_err(|error| CertificateError::File(path.into(), error))
}

fn read_secret(path: &Path) -> Result<String, CertificateError> {
    if fs::metadata(path).is_ok_and(|metadata| metadata.mode() & 0o077 != 0) {
        return Err(CertificateError::Exposed(path.display().to_string()));
    }
    read(path)
}

fn ensure_missing<'a>(
    dir: &Path,
    names: impl IntoIterator<Item = &'a str>,
) -> Result<(), CertificateError> {
    let found =
        names.into_iter().map(|name| dir.join(name)).find(|it| it.symlink_metadata().is_ok());
    found.map_or(Ok(()), |path| Err(CertificateError::Exists(path)))
}

fn save_secrets(dir: &Path, files: &[(&str, &str)]) -> Result<(), CertificateError> {
    ensure_missing(dir, files.iter().map(|(name, _)| *name))?;
    let save = || {
        crate::disk::create_private_dir(dir)?;
        for (name, text) in files {
            let mut options = OpenOptions::new();
            options.write(true).create_new(true).mode(0o600);
            let mut file = options.open(dir.join(name))?;
            file.write_all(text.as_bytes())?;
            file.sync_data()?;
        }
        fs::File::open(dir)?.sync_all()
    };
    save().map_err(|error| CertificateError::File(dir.into(), error))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_certificate_carries_the_number_and_the_rights() {
        let authority = Authority::generate().unwrap();
        for (node, rights) in [(0, Rights::Storage), (4_000, Rights::Workstation)] {
            let identity = Identity { node: NodeId(node), rights };
            assert_eq!(authority.issue(identity).unwrap().identity().unwrap(), identity);
        }
    }

    #[test]
    fn only_the_last_of_the_missing_directories_is_private() {
        let top = tempfile::tempdir().unwrap();
        let mode = |name: &str| fs::metadata(top.path().join(name)).unwrap().mode() & 0o755;
        fs::create_dir(top.path().join("plain")).unwrap();
        Authority::generate().unwrap().save(&top.path().join("baton/conf")).unwrap();
        assert_eq!([mode("baton"), mode("baton/conf")], [mode("plain"), 0o700]);
    }

    #[test]
    fn a_key_that_others_can_read_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        Authority::generate().unwrap().save(dir.path()).unwrap();
        Authority::load(dir.path()).unwrap();
        fs::set_permissions(dir.path().join(AUTHORITY_KEY), fs::Permissions::from_mode(0o644))
            .unwrap();
        assert!(matches!(Authority::load(dir.path()), Err(CertificateError::Exposed(_))));
    }
}
