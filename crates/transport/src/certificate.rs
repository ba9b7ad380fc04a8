//! The cluster's certificate authority and the node certificates that it issues.
//!
//! A node certificate has two DNS names. Clients verify `ROLE.clonesafe.internal`, so a node can
//! change its address without a new certificate. Servers read `NAME.ROLE.clonesafe.internal`.

use std::fmt;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tempfile::NamedTempFile;

use crate::{Role, TransportError};

const DOMAIN_SUFFIX: &str = ".clonesafe.internal";
const AUTHORITY_CERTIFICATE_FILE: &str = "authority.crt";
const AUTHORITY_KEY_FILE: &str = "authority.key";
const NODE_CERTIFICATE_FILE: &str = "node.crt";
const NODE_KEY_FILE: &str = "node.key";

/// The root of trust of one cluster. No node needs its key.
pub struct CertificateAuthority {
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl CertificateAuthority {
    pub fn generate() -> Result<Self, TransportError> {
        let key = KeyPair::generate()?;
        let parameters = build_authority_parameters();
        Ok(Self {
            certificate_pem: parameters.self_signed(&key)?.pem(),
            issuer: Issuer::new(parameters, key),
        })
    }

    pub fn load(directory: &Path) -> Result<Self, TransportError> {
        let key = KeyPair::from_pem(&read_file(directory, AUTHORITY_KEY_FILE)?)?;
        Ok(Self {
            certificate_pem: read_file(directory, AUTHORITY_CERTIFICATE_FILE)?,
            issuer: Issuer::new(build_authority_parameters(), key),
        })
    }

    /// Returns whether [`Self::save`] has completed for `directory`.
    pub fn is_saved(directory: &Path) -> bool {
        directory.join(AUTHORITY_CERTIFICATE_FILE).exists()
    }

    pub fn save(&self, directory: &Path) -> Result<(), TransportError> {
        let key_pem = self.issuer.key().serialize_pem();
        write_file(directory, AUTHORITY_KEY_FILE, &key_pem)?;
        write_file(directory, AUTHORITY_CERTIFICATE_FILE, &self.certificate_pem)
    }

    /// Creates a key and a certificate for one node.
    pub fn issue(&self, role: Role, node_name: &str) -> Result<NodeIdentity, TransportError> {
        if !is_valid_node_name(node_name) {
            return Err(TransportError::InvalidNodeName(node_name.to_owned()));
        }
        let role_domain = format_role_domain(role);
        let node_domain = format!("{node_name}.{role_domain}");
        let mut parameters = CertificateParams::new([role_domain, node_domain])?;
        parameters
            .distinguished_name
            .push(DnType::CommonName, node_name);
        parameters.extended_key_usages = vec![
            ExtendedKeyUsagePurpose::ServerAuth,
            ExtendedKeyUsagePurpose::ClientAuth,
        ];
        let key = KeyPair::generate()?;
        Ok(NodeIdentity {
            role,
            name: node_name.to_owned(),
            authority_pem: self.certificate_pem.clone(),
            certificate_pem: parameters.signed_by(&key, &self.issuer)?.pem(),
            key_pem: key.serialize_pem(),
        })
    }
}

/// A node's certificate and key, and the authority that it trusts.
#[derive(Clone)]
pub struct NodeIdentity {
    role: Role,
    name: String,
    pub(crate) authority_pem: String,
    pub(crate) certificate_pem: String,
    pub(crate) key_pem: String,
}

impl NodeIdentity {
    pub fn load(directory: &Path) -> Result<Self, TransportError> {
        let certificate_pem = read_file(directory, NODE_CERTIFICATE_FILE)?;
        let (role, name) = CertificateDer::from_pem_slice(certificate_pem.as_bytes())
            .ok()
            .and_then(|certificate| parse_subject(&certificate))
            .ok_or_else(|| TransportError::InvalidCertificate {
                path: directory.join(NODE_CERTIFICATE_FILE),
            })?;
        Ok(Self {
            role,
            name,
            authority_pem: read_file(directory, AUTHORITY_CERTIFICATE_FILE)?,
            certificate_pem,
            key_pem: read_file(directory, NODE_KEY_FILE)?,
        })
    }

    pub fn save(&self, directory: &Path) -> Result<(), TransportError> {
        write_file(directory, AUTHORITY_CERTIFICATE_FILE, &self.authority_pem)?;
        write_file(directory, NODE_KEY_FILE, &self.key_pem)?;
        write_file(directory, NODE_CERTIFICATE_FILE, &self.certificate_pem)
    }

    pub fn role(&self) -> Role {
        self.role
    }

    pub fn name(&self) -> &str {
        &self.name
    }
}

impl fmt::Debug for NodeIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("NodeIdentity")
            .field("role", &self.role)
            .field("name", &self.name)
            .finish_non_exhaustive()
    }
}

pub(crate) fn format_role_domain(role: Role) -> String {
    format!("{role}{DOMAIN_SUFFIX}")
}

/// Returns the role and the node name in `certificate`, without verifying it.
pub(crate) fn parse_subject(certificate: &CertificateDer<'_>) -> Option<(Role, String)> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    certificate.valid_dns_names().find_map(|domain| {
        let (name, role) = domain.strip_suffix(DOMAIN_SUFFIX)?.split_once('.')?;
        Some((role.parse().ok()?, name.to_owned()))
    })
}

fn build_authority_parameters() -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters
        .distinguished_name
        .push(DnType::CommonName, "clonesafe cluster authority");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}

/// A node name is one DNS label, so it cannot change the role in the domain.
fn is_valid_node_name(name: &str) -> bool {
    (1..=63).contains(&name.len())
        && !name.starts_with('-')
        && !name.ends_with('-')
        && name
            .bytes()
            .all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'))
}

fn read_file(directory: &Path, file_name: &str) -> Result<String, TransportError> {
    let path = directory.join(file_name);
    fs::read_to_string(&path).map_err(|source| TransportError::ReadFile { path, source })
}

fn write_file(directory: &Path, file_name: &str, content: &str) -> Result<(), TransportError> {
    let path = directory.join(file_name);
    write_private_file(&path, content.as_bytes())
        .map_err(|source| TransportError::WriteFile { path, source })
}

/// Replaces `path` atomically and durably with mode 0600. Missing parents get mode 0700.
pub fn write_private_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory)?;
    let mut file = NamedTempFile::new_in(directory)?;
    file.write_all(content)?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    File::open(directory)?.sync_all()
}
