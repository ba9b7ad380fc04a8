//! The verification of a real server's certificate.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::PathBuf;
use std::time::Duration;

use clonesafe_database::{Database, DatabaseError, Row, parameters};
use clonesafe_postgres::TemporaryServer;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use x509_cert::der::pem::LineEnding;
use x509_cert::der::{DecodePem, EncodePem};

const TIMEOUT: Duration = Duration::from_secs(60);

fn create_authority(name: &str) -> CertifiedIssuer<'static, KeyPair> {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.distinguished_name.push(DnType::CommonName, name);
    CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap()
}

async fn query_row(url: &str, sql: &str) -> Row {
    let database = Database::connect_pool(url, 1).await.unwrap();
    database
        .query_rows(sql, parameters![], TIMEOUT)
        .await
        .unwrap()
        .remove(0)
}

/// Gives `server` a certificate for `localhost`, and returns the directory with the authorities.
async fn enable_tls(server: &mut TemporaryServer) -> PathBuf {
    let directory = PathBuf::from(
        query_row(server.get_url(), "SHOW data_directory")
            .await
            .get::<_, &str>(0),
    );
    let (authority, key) = (create_authority("own"), KeyPair::generate().unwrap());
    let parameters = CertificateParams::new(["localhost".to_owned()]).unwrap();
    let owner = fs::metadata(&directory).unwrap().uid();
    for (name, content) in [
        (
            "server.crt",
            parameters.signed_by(&key, &authority).unwrap().pem(),
        ),
        ("server.key", key.serialize_pem()),
        ("own ca.pem", authority.pem()),
        ("other.pem", create_authority("other").pem()),
        ("postgresql.auto.conf", "ssl = on".to_owned()),
    ] {
        let path = directory.join(name);
        fs::write(&path, content).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).unwrap();
        chown(&path, Some(owner), None).unwrap();
    }
    server.restart_server().await.unwrap();
    directory
}

#[tokio::test]
async fn server_is_verified_against_the_authority_in_the_url() {
    let mut server = TemporaryServer::start().await.unwrap();
    let directory = enable_tls(&mut server).await;
    let format_url = |host, mode, file_name: &str| {
        let url = format!(
            "{}?sslmode={mode}",
            server.get_url().replace("127.0.0.1", host)
        );
        match file_name {
            "" => url,
            _ => format!("{url}&sslrootcert={}", directory.join(file_name).display()),
        }
    };
    for (host, mode) in [
        ("localhost", "verify-full"),
        ("localhost", "require"),
        ("127.0.0.1", "verify-ca"),
    ] {
        let sql = "SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()";
        let row = query_row(&format_url(host, mode, "own%20ca.pem"), sql).await;
        assert!(row.get::<_, bool>(0), "{mode}");
    }
    for (host, mode, file_name, expected) in [
        (
            "127.0.0.1",
            "verify-full",
            "own%20ca.pem",
            "not valid for name",
        ),
        ("127.0.0.1", "require", "own%20ca.pem", "not valid for name"),
        ("127.0.0.1", "verify-ca", "other.pem", "UnknownIssuer"),
        ("localhost", "verify-full", "other.pem", "UnknownIssuer"),
        ("localhost", "require", "", "UnknownIssuer"),
        ("localhost", "verify-ca", "", "needs sslrootcert"),
        ("localhost", "prefer", "own%20ca.pem", "needs sslmode"),
        (
            "localhost",
            "verify-ca",
            "absent.pem",
            "cannot read sslrootcert",
        ),
        (
            "localhost",
            "verify-ca",
            "server.key",
            "has no PEM certificate",
        ),
    ] {
        let result = Database::connect_pool(&format_url(host, mode, file_name), 1).await;
        let message = result.err().unwrap().to_string();
        assert!(
            message.contains(expected),
            "{host} {mode} {file_name}: {message}"
        );
    }
}

#[tokio::test]
async fn running_pool_trusts_a_replaced_authority() {
    let mut server = TemporaryServer::start().await.unwrap();
    let path = enable_tls(&mut server).await.join("own%20ca.pem");
    let url = server.get_url();
    let url = format!("{url}?sslmode=verify-ca&sslrootcert={}", path.display());
    let database = Database::connect_pool(&url, 1).await.unwrap();
    enable_tls(&mut server).await;
    let result = database.query_rows("SELECT", parameters![], TIMEOUT).await;
    assert_eq!(result.err(), None, "the pool did not connect again");
}

#[tokio::test]
async fn connection_to_another_machine_is_encrypted_by_default() {
    let mut server = TemporaryServer::start().await.unwrap();
    // Linux routes this address to the local server, but it is not a loopback address.
    let url = server.get_url().replace("127.0.0.1", "0.0.0.0");
    let sql = "SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()";
    let error = Database::connect_pool(&url, 1).await.err();
    assert_eq!(
        error,
        Some(DatabaseError::UnencryptedServer),
        "plain text was not refused"
    );
    query_row(&format!("{url}?sslmode=disable"), sql).await;

    enable_tls(&mut server).await;
    assert!(
        query_row(&url, sql).await.get::<_, bool>(0),
        "the connection has no TLS"
    );
}

#[tokio::test]
async fn unverified_connection_accepts_a_certificate_of_version_1() {
    let mut server = TemporaryServer::start().await.unwrap();
    let directory = enable_tls(&mut server).await;
    let path = directory.join("server.crt");
    let mut certificate = x509_cert::Certificate::from_pem(fs::read(&path).unwrap()).unwrap();
    certificate.tbs_certificate.version = x509_cert::Version::V1;
    certificate.tbs_certificate.extensions = None;
    fs::write(path, certificate.to_pem(LineEnding::LF).unwrap()).unwrap();
    for version in ["TLSv1.3", "TLSv1.2"] {
        let settings = format!("ssl = on\nssl_max_protocol_version = '{version}'");
        fs::write(directory.join("postgresql.auto.conf"), settings).unwrap();
        server.restart_server().await.unwrap();
        let url = server.get_url().replace("127.0.0.1", "0.0.0.0");
        let sql = "SELECT version FROM pg_stat_ssl WHERE pid = pg_backend_pid()";
        let row = query_row(&url, sql).await;
        assert_eq!(row.get::<_, &str>(0), version, "the TLS version is wrong");
    }
}
