//! The TLS settings of every connection between nodes.

use std::{sync::Arc, time::Duration};

use baton_wire::WIRE_VERSION;
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::Resumption,
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, PrivateKeyDer, UnixTime, pem::PemObject},
    server::{NoServerSessionStorage, WebPkiClientVerifier},
    time_provider::TimeProvider,
};

use crate::{CertificateError, Credentials};

pub(super) struct Tls {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
}

/// The wire version is the application protocol, so peers that differ fail in the handshake.
pub(super) fn protocol() -> Vec<u8> {
    format!("baton/{WIRE_VERSION}").into_bytes()
}

#[expect(deprecated, reason = "ring has no post-quantum key exchange, as SECURITY.md says")]
fn provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
        ..ring::default_provider()
    })
}

/// A certificate must have dates, and ours run from 1975 to 4096. They are checked against a day in
/// 2001, so that the wall clock has no say.
#[derive(Debug)]
struct FixedDate;

impl TimeProvider for FixedDate {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(1_000_000_000)))
    }
}

impl Tls {
    pub(super) fn new(credentials: &Credentials) -> Result<Self, CertificateError> {
        let provider = provider();
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(credentials.authority.as_bytes())?)?;
        let roots = Arc::new(roots);
        let chain = vec![CertificateDer::from_pem_slice(credentials.certificate.as_bytes())?];
        let key = PrivateKeyDer::from_pem_slice(credentials.key.as_bytes())?;

        let mut client = ClientConfig::builder_with_details(provider.clone(), Arc::new(FixedDate))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        client.alpn_protocols = vec![protocol()];
        client.resumption = Resumption::disabled();

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone())
            .build()
            .map_err(|error| rustls::Error::General(error.to_string()))?;
        let mut server = ServerConfig::builder_with_details(provider, Arc::new(FixedDate))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain, key)?;
        server.alpn_protocols = vec![protocol()];
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        Ok(Self { client: Arc::new(client), server: Arc::new(server) })
    }
}

/// Says in an operator's words why TLS failed, if that is what the error is.
pub(super) fn explain(error: &std::io::Error) -> Option<String> {
    use rustls::{AlertDescription, Error};
    Some(match error.get_ref()?.downcast_ref::<Error>()? {
        Error::NoApplicationProtocol
        | Error::AlertReceived(AlertDescription::NoApplicationProtocol) => {
            format!(
                "it does not speak wire version {WIRE_VERSION}; install the same release on both"
            )
        }
        Error::InvalidCertificate(why) => {
            format!("its certificate is for another cluster, node or role ({why})")
        }
        other => other.to_string(),
    })
}

#[cfg(test)]
mod tests {
    use baton_fuzz::{fuzz, join, parts};
    use baton_wire::NodeId;
    use rustls::{ClientConnection, ServerConnection};

    use super::*;
    use crate::{Authority, Identity, Rights};

    fn credentials() -> Credentials {
        let identity = Identity { node: NodeId(1), rights: Rights::Storage };
        Authority::generate().unwrap().issue(identity).unwrap()
    }

    #[test]
    fn fuzz_credentials() {
        let Credentials { authority, certificate, key } = credentials();
        let der = CertificateDer::from_pem_slice(certificate.as_bytes()).unwrap().to_vec();
        let files = join([authority, certificate, key].map(String::into_bytes));
        fuzz(&[files, der], 500, |input| {
            Identity::of(&input.into());
            let mut texts = parts(input).map(|part| String::from_utf8_lossy(part).into_owned());
            let [authority, certificate, key] = [(); 3].map(|()| texts.next().unwrap_or_default());
            let credentials = Credentials { authority, certificate, key };
            drop((credentials.identity(), Tls::new(&credentials)));
        });
    }

    #[test]
    fn fuzz_handshakes() {
        let (tls, mut hello) = (Tls::new(&credentials()).unwrap(), Vec::new());
        let name = "1.node.baton".try_into().unwrap();
        ClientConnection::new(tls.client, name).unwrap().write_tls(&mut hello).unwrap();
        fuzz(&[hello], 500, |mut bytes| {
            let mut server = ServerConnection::new(tls.server.clone()).unwrap();
            while server.read_tls(&mut bytes).is_ok_and(|len| len > 0)
                && server.process_new_packets().is_ok()
            {}
            assert!(server.is_handshaking());
        });
    }
}
