//! Splits a database URL into the members that it lists.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tokio_postgres::Config;
use tokio_postgres::config::{Host, SslMode};

use crate::DatabaseError;
use crate::tls::{TlsOptions, TlsSource};

const DEFAULT_PORT: u16 = 5432;

/// After a partition, retransmission backoff can leave a connection silent for minutes. The kernel
/// closes one whose data or keepalive probes stay unacknowledged for this long.
const TCP_USER_TIMEOUT: Duration = Duration::from_secs(3);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Member {
    /// `HOST:PORT`, for logs.
    pub(crate) address: String,
    pub(crate) config: Config,
    pub(crate) tls: TlsSource,
}

impl Member {
    pub(crate) fn has_address(&self, address: SocketAddr) -> bool {
        self.address == format!("{}:{}", address.ip(), address.port())
    }

    pub(crate) fn replace_address(&self, address: SocketAddr) -> Self {
        let (host, port) = (address.ip().to_string(), address.port());
        let mut config = copy_shared_options(&self.config);
        config
            .host(&host)
            .port(port)
            .ssl_mode(match address.ip().is_loopback() {
                true => self.config.get_ssl_mode(),
                false => SslMode::Require,
            });
        Self {
            address: format!("{host}:{port}"),
            config,
            tls: self.tls.clone(),
        }
    }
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
    let (tls_options, url) = TlsOptions::extract_from_url(url.trim());
    // The parser's detail can quote part of a password.
    let parsed: Config = url.parse().map_err(|_| {
        DatabaseError::InvalidUrl(
            "bad syntax or an unsupported option (for TLS, use sslmode and sslrootcert)".into(),
        )
    })?;
    let (ip_addresses, ports) = (parsed.get_hostaddrs(), parsed.get_ports());
    let mut hosts = parsed.get_hosts().to_vec();
    if hosts.is_empty() {
        hosts.extend(ip_addresses.iter().map(|ip| Host::Tcp(ip.to_string())));
    }
    let has_socket_path = hosts.iter().any(|host| matches!(host, Host::Unix(_)));
    if !ip_addresses.is_empty() && (ip_addresses.len() != hosts.len() || has_socket_path) {
        let cause = "hostaddr needs one value for each host, and no host may be a directory";
        return Err(DatabaseError::InvalidUrl(cause.into()));
    }
    if hosts.is_empty() || (ports.len() > 1 && ports.len() != hosts.len()) {
        let cause = format!("it has {} hosts and {} ports", hosts.len(), ports.len());
        return Err(DatabaseError::InvalidUrl(cause));
    }
    let shared_config = copy_shared_options(&parsed);
    let tls = TlsSource::new(tls_options, parsed.get_ssl_mode() == SslMode::Require)?;
    let build_member = |(index, host): (usize, &Host)| {
        let port = *ports.get(index).or(ports.first()).unwrap_or(&DEFAULT_PORT);
        // With `hostaddr`, the host is only the name in the server's certificate.
        let ip_address = ip_addresses.get(index);
        let is_local = ip_address.map_or_else(|| is_local(host), IpAddr::is_loopback);
        // `prefer`, the default, never falls back to plain text on a network.
        let ssl_mode = match parsed.get_ssl_mode() {
            SslMode::Prefer if is_local => SslMode::Disable,
            SslMode::Prefer => SslMode::Require,
            mode => mode,
        };
        let host = match host {
            Host::Tcp(name) => name.clone(),
            Host::Unix(path) => path.display().to_string(),
        };
        let mut config = shared_config.clone();
        config.host(&host).port(port).ssl_mode(ssl_mode);
        ip_address.map(|address| config.hostaddr(*address));
        let host = ip_address.map_or(host, ToString::to_string);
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
        .keepalives_interval(KEEPALIVE_INTERVAL);
    parsed.get_user().map(|user| config.user(user));
    parsed.get_password().map(|value| config.password(value));
    parsed.get_dbname().map(|name| config.dbname(name));
    parsed.get_options().map(|options| config.options(options));
    config
}

fn is_local(host: &Host) -> bool {
    match host {
        Host::Tcp(name) => {
            name == "localhost"
                || name
                    .parse()
                    .is_ok_and(|address: IpAddr| address.is_loopback())
        }
        Host::Unix(_) => true,
    }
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
    fn hostaddr_decides_the_address_and_the_default_encryption() {
        let url = "host=localhost,b hostaddr=192.0.2.1,127.0.0.1";
        let members = parse_members(url).unwrap();
        let modes = Vec::from_iter(members.iter().map(|member| member.config.get_ssl_mode()));
        assert_eq!(modes, [SslMode::Require, SslMode::Disable]);
        assert_eq!(
            members[0].config.get_hostaddrs(),
            [IpAddr::from([192, 0, 2, 1])]
        );
        assert_eq!(parse_members("hostaddr=192.0.2.1").unwrap().len(), 1);
        assert!(parse_members("host=a,b hostaddr=192.0.2.1").is_err());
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
