//! The URL parameters `sslmode` and `sslrootcert`, and the verification of the server's certificate.

use std::sync::Arc;

use percent_encoding::percent_decode_str;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, DigitallySignedStruct, RootCertStore, SignatureScheme};
use tokio_postgres_rustls::MakeRustlsConnect;
use x509_cert::der::{Decode, Encode};
use x509_cert::spki::SubjectPublicKeyInfoOwned;

use crate::DatabaseError;

/// Provides the connector of each new connection.
#[derive(Clone)]
pub(crate) struct TlsSource {
    options: TlsOptions,
    first_connector: MakeRustlsConnect,
}

impl TlsSource {
    pub(crate) fn new(options: TlsOptions, is_verified: bool) -> Result<Self, DatabaseError> {
        Ok(Self {
            first_connector: options.build_connector(is_verified)?,
            options,
        })
    }

    /// Reads `sslrootcert` again, as libpq does. A file that has become unreadable stops no running node.
    pub(crate) fn load_connector(&self) -> MakeRustlsConnect {
        let path = self.options.authority_path.as_ref();
        let connector = path.and_then(|_| self.options.build_connector(true).ok());
        connector.unwrap_or_else(|| self.first_connector.clone())
    }
}

#[derive(Clone, Default)]
pub(crate) struct TlsOptions {
    /// `None` selects the system's authorities.
    authority_path: Option<String>,
    skips_name_check: bool,
}

impl TlsOptions {
    /// Also returns `url` without these options, which the driver's parser does not know.
    pub(crate) fn extract_from_url(url: &str) -> (Self, String) {
        let mut options = Self::default();
        // As for the driver, a password may contain a question mark.
        let host_index = url.find('@').unwrap_or(0);
        let Some(offset) = url[host_index..].find('?') else {
            return (options, url.to_owned());
        };
        let (base, query) = url.split_at(host_index + offset + 1);
        let mut parameters = Vec::new();
        for parameter in query.split('&') {
            match parameter.split_once('=') {
                Some(("sslrootcert", "system")) => options.authority_path = None,
                Some(("sslrootcert", path)) => {
                    options.authority_path =
                        Some(percent_decode_str(path).decode_utf8_lossy().into());
                }
                Some(("sslmode", mode @ ("require" | "verify-ca" | "verify-full"))) => {
                    options.skips_name_check = mode == "verify-ca";
                    parameters.push("sslmode=require");
                }
                _ => parameters.push(parameter),
            }
        }
        (options, format!("{base}{}", parameters.join("&")))
    }

    /// Without `is_verified`, the connector accepts any certificate.
    fn build_connector(&self, is_verified: bool) -> Result<MakeRustlsConnect, DatabaseError> {
        let roots = Arc::new(
            self.load_authorities(is_verified)
                .map_err(DatabaseError::InvalidTls)?,
        );
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut config = rustls::ClientConfig::builder_with_provider(Arc::clone(&provider))
            .with_safe_default_protocol_versions()
            .expect("the default provider supports the default protocol versions")
            .with_root_certificates(Arc::clone(&roots))
            .with_no_client_auth();
        if self.skips_name_check || !is_verified {
            let algorithms = provider.signature_verification_algorithms;
            let builder = WebPkiServerVerifier::builder_with_provider(roots, provider);
            let chain_verifier = is_verified.then(|| builder.build()).transpose();
            let chain_verifier =
                chain_verifier.map_err(|error| DatabaseError::InvalidTls(error.to_string()))?;
            let verifier = NamelessVerifier {
                chain_verifier,
                algorithms,
            };
            config
                .dangerous()
                .set_certificate_verifier(Arc::new(verifier));
        }
        Ok(MakeRustlsConnect::new(config))
    }

    fn load_authorities(&self, is_verified: bool) -> Result<RootCertStore, String> {
        let mut roots = RootCertStore::empty();
        match &self.authority_path {
            Some(_) if !is_verified => {
                return Err("sslrootcert needs sslmode=verify-full or sslmode=verify-ca".into());
            }
            Some(path) => {
                let certificates = CertificateDer::pem_file_iter(path)
                    .and_then(Iterator::collect::<Result<Vec<_>, _>>)
                    .map_err(|error| format!("cannot read sslrootcert {path}: {error}"))?;
                roots.add_parsable_certificates(certificates);
                if roots.is_empty() {
                    return Err(format!("sslrootcert {path} has no PEM certificate"));
                }
            }
            // Anyone can get some certificate from one of the system's authorities.
            None if self.skips_name_check => {
                return Err("sslmode=verify-ca needs sslrootcert=FILE".into());
            }
            None if is_verified => {
                roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
            }
            None => {}
        }
        Ok(roots)
    }
}

pub(crate) fn is_certificate_error(error: &(dyn std::error::Error + 'static)) -> bool {
    let cause = error.downcast_ref().and_then(std::io::Error::get_ref);
    matches!(
        cause.and_then(|cause| cause.downcast_ref()),
        Some(rustls::Error::InvalidCertificate(_))
    )
}

/// rustls parses only version 3, and the commands in PostgreSQL's manual create version 1.
fn parse_public_key(certificate: &[u8]) -> Result<SubjectPublicKeyInfoOwned, CertificateError> {
    let parsed = x509_cert::Certificate::from_der(certificate);
    let parsed = parsed.or(Err(CertificateError::BadEncoding))?;
    Ok(parsed.tbs_certificate.subject_public_key_info)
}

/// Accepts a certificate for any name, and without `chain_verifier` from any issuer.
#[derive(Debug)]
struct NamelessVerifier {
    chain_verifier: Option<Arc<WebPkiServerVerifier>>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for NamelessVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let Some(chain_verifier) = &self.chain_verifier else {
            return Ok(ServerCertVerified::assertion());
        };
        // The name is checked only after the chain has passed.
        match chain_verifier.verify_server_cert(
            certificate,
            intermediates,
            name,
            ocsp_response,
            now,
        ) {
            Err(rustls::Error::InvalidCertificate(
                CertificateError::NotValidForName | CertificateError::NotValidForNameContext { .. },
            )) => Ok(ServerCertVerified::assertion()),
            result => result,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let public_key = parse_public_key(certificate)?.subject_public_key;
        // In TLS 1.2, a scheme does not name the key's curve.
        let is_valid = (self.algorithms.mapping.iter())
            .filter(|(scheme, _)| *scheme == signature.scheme)
            .flat_map(|(_, algorithms)| *algorithms)
            .any(|algorithm| {
                (algorithm.verify_signature(public_key.raw_bytes(), message, signature.signature()))
                    .is_ok()
            });
        match is_valid {
            true => Ok(HandshakeSignatureValid::assertion()),
            false => Err(CertificateError::BadSignature.into()),
        }
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let public_key =
            (parse_public_key(certificate)?.to_der()).or(Err(CertificateError::BadEncoding))?;
        verify_tls13_signature_with_raw_key(
            message,
            &public_key.into(),
            signature,
            &self.algorithms,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
