//! The certificate of the HTTP API, which follows its files.

use std::convert::Infallible;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use clonesafe_transport::RepeatFilter;
use parking_lot::RwLock;
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;
use x509_cert::der::Decode;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("cannot read {0:?}: {1}")]
    Read(PathBuf, std::io::Error),
    #[error("{0:?} must hold a certificate chain in PEM format")]
    Certificate(PathBuf),
    #[error("{0:?} must hold an unencrypted private key in PEM format")]
    Key(PathBuf),
    #[error("the TLS key does not fit the first certificate of the chain: {0}")]
    Pair(#[from] rustls::Error),
    #[error("the first certificate in {0:?} has expired, or is not valid yet")]
    Validity(PathBuf),
}

pub struct TlsCertificate {
    /// Of the chain and of the key.
    paths: [PathBuf; 2],
    /// The files' content, and the acceptor that was made from it.
    loaded: RwLock<([Vec<u8>; 2], TlsAcceptor)>,
}

impl TlsCertificate {
    pub async fn load_files(chain_path: PathBuf, key_path: PathBuf) -> Result<Self, TlsError> {
        let paths = [chain_path, key_path];
        let contents = read_files(&paths).await?;
        let acceptor = create_acceptor(&paths, &contents)?;
        Ok(Self {
            paths,
            loaded: RwLock::new((contents, acceptor)),
        })
    }

    /// Returns when the certificate expires, once the last tenth of its validity has begun.
    pub(crate) fn find_imminent_expiry(&self) -> Option<SystemTime> {
        let Range { start, end } = parse_validity(&self.loaded.read().0[0])?;
        let duration = end.duration_since(start).unwrap_or_default();
        (end - duration / 10 < SystemTime::now()).then_some(end)
    }

    pub(super) fn get_acceptor(&self) -> TlsAcceptor {
        self.loaded.read().1.clone()
    }

    /// Keeps the last valid pair, since a renewal replaces the files one after the other.
    pub(super) async fn follow_files(&self) -> Infallible {
        let mut errors = RepeatFilter::default();
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let error = self
                .reload_files()
                .await
                .err()
                .map(|error| error.to_string());
            if let Some(error) = errors.filter_error(error) {
                tracing::warn!(%error, "keeping the previous TLS certificate");
            }
        }
    }

    async fn reload_files(&self) -> Result<(), TlsError> {
        let contents = read_files(&self.paths).await?;
        if contents != self.loaded.read().0 {
            let acceptor = create_acceptor(&self.paths, &contents)?;
            if !is_valid_now(&contents[0]) && is_valid_now(&self.loaded.read().0[0]) {
                return Err(TlsError::Validity(self.paths[0].clone()));
            }
            *self.loaded.write() = (contents, acceptor);
            tracing::info!("loaded a new TLS certificate");
        }
        Ok(())
    }
}

async fn read_files([chain_path, key_path]: &[PathBuf; 2]) -> Result<[Vec<u8>; 2], TlsError> {
    let read_file = async |path: &Path| {
        let content = tokio::fs::read(path).await;
        content.map_err(|error| TlsError::Read(path.to_owned(), error))
    };
    Ok([read_file(chain_path).await?, read_file(key_path).await?])
}

/// Returns the validity period of the first certificate in `chain`.
fn parse_validity(chain: &[u8]) -> Option<Range<SystemTime>> {
    let certificate = CertificateDer::from_pem_slice(strip_byte_order_mark(chain)).ok()?;
    let certificate = x509_cert::Certificate::from_der(&certificate).ok()?;
    let validity = certificate.tbs_certificate.validity;
    let [start, end] = [validity.not_before, validity.not_after]
        .map(|time| SystemTime::UNIX_EPOCH + time.to_unix_duration());
    Some(start..end)
}

/// Clients can accept a certificate that [`parse_validity`] cannot parse.
fn is_valid_now(chain: &[u8]) -> bool {
    parse_validity(chain).is_none_or(|validity| validity.contains(&SystemTime::now()))
}

fn strip_byte_order_mark(text: &[u8]) -> &[u8] {
    text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text)
}

/// A PEM error can quote the key, so it is dropped.
fn create_acceptor(paths: &[PathBuf; 2], contents: &[Vec<u8>; 2]) -> Result<TlsAcceptor, TlsError> {
    let [chain, key] = contents.each_ref().map(|text| strip_byte_order_mark(text));
    let chain = CertificateDer::pem_slice_iter(chain).collect::<Result<Vec<_>, _>>();
    let chain = chain.ok().filter(|chain| !chain.is_empty());
    let chain = chain.ok_or_else(|| TlsError::Certificate(paths[0].clone()))?;
    let key = PrivateKeyDer::from_pem_slice(key).map_err(|_| TlsError::Key(paths[1].clone()))?;
    let mut config = ServerConfig::builder_with_provider(Arc::new(default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)?;
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    Ok(Arc::new(config).into())
}
