//! Splits a database URL into the members that it lists.

use std::sync::Arc;
use std::time::Duration;

use tokio_postgres::Config;
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::DatabaseError;

const DEFAULT_PORT: u16 = 5432;

/// After a partition, retransmission backoff can leave a connection silent for minutes. The kernel
/// closes one whose data or keepalive probes stay unacknowledged for this long.
const TCP_USER_TIMEOUT: Duration = Duration::from_secs(3);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Member {
    /// `HOST:PORT`, for logs.
    pub(crate) address: String,
    pub(crate) config: Config,
    pub(crate) tls: MakeRustlsConnect,
}

pub(crate) fn parse_members(url: &str) -> Result<Vec<Member>, DatabaseError> {
    // The rest of such a password would become a member's name, which is logged.
    if url.contains("://")
        && url
            .split('?')
            .take(1)
            .any(|text| text.matches('@').count() > 1)
    {
        return Err(DatabaseError::InvalidUrl(
            "it has more than one @; write each but the one before the host as %40".into(),
        ));
    }
    // The parser's detail can quote part of a password.
    let parsed: Config = (url.trim().parse()).map_err(|_| {
        DatabaseError::InvalidUrl(
            "bad syntax or an unsupported option (for TLS, use sslmode=require)".into(),
        )
    })?;
    let (hosts, ports) = (parsed.get_hosts(), parsed.get_ports());
    if hosts.is_empty() || (ports.len() > 1 && ports.len() != hosts.len()) {
        let cause = format!("it has {} hosts and {} ports", hosts.len(), ports.len());
        return Err(DatabaseError::InvalidUrl(cause));
    }
    let shared_config = copy_shared_options(&parsed);
    let tls = build_tls_connector(shared_config.get_ssl_mode());
    let build_member = |(index, host): (usize, &Host)| {
        let port = *ports.get(index).or(ports.first()).unwrap_or(&DEFAULT_PORT);
        let host = match host {
            Host::Tcp(name) => name.clone(),
            Host::Unix(path) => path.display().to_string(),
        };
        let mut config = shared_config.clone();
        config.host(&host).port(port);
        Member {
            address: format!("{host}:{port}"),
            config,
            tls: tls.clone(),
        }
    };
    Ok(hosts.iter().enumerate().map(build_member).collect())
}

/// `Config` cannot remove hosts, so the other options are copied to a new one.
fn copy_shared_options(parsed: &Config) -> Config {
    let mut config = Config::new();
    config
        .application_name(parsed.get_application_name().unwrap_or("clonesafe"))
        .channel_binding(parsed.get_channel_binding())
        .tcp_user_timeout(TCP_USER_TIMEOUT)
        .keepalives_idle(KEEPALIVE_INTERVAL)
        .keepalives_interval(KEEPALIVE_INTERVAL)
        // TLS always verifies the server, so `prefer` would fail on a self-signed certificate.
        .ssl_mode(match parsed.get_ssl_mode() {
            SslMode::Prefer => SslMode::Disable,
            mode => mode,
        });
    parsed.get_user().map(|user| config.user(user));
    parsed.get_password().map(|value| config.password(value));
    parsed.get_dbname().map(|name| config.dbname(name));
    parsed.get_options().map(|options| config.options(options));
    config
}

fn build_tls_connector(ssl_mode: SslMode) -> MakeRustlsConnect {
    let mut roots = rustls::RootCertStore::empty();
    if ssl_mode != SslMode::Disable {
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    }
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .expect("the default provider supports the default protocol versions")
        .with_root_certificates(roots)
        .with_no_client_auth();
    MakeRustlsConnect::new(config)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_member_gets_its_address_and_the_shared_options() {
        let url = " postgresql://user:secret@a:1,b/name?target_session_attrs=read-write\r\n";
        let members = parse_members(url).unwrap();
        let addresses: Vec<_> = members.iter().map(|member| &member.address).collect();
        assert_eq!(addresses, ["a:1", "b:5432"]);
        assert_eq!(members[1].config.get_password(), Some(&b"secret"[..]));
        assert_eq!(members[1].config.get_dbname(), Some("name"));
    }

    #[test]
    fn invalid_url_error_omits_the_password() {
        for url in [
            "postgresql://user:secret@a:port/name",
            "password=secret",
            "postgresql://user:a@secret@host/name",
        ] {
            let message = parse_members(url).err().unwrap().to_string();
            assert!(message.contains("invalid database URL") && !message.contains("secret"));
        }
    }
}
