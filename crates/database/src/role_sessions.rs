//! Connections to the primary that log in as a function's role.

use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};
use tokio::sync::watch;
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres::tls::{MakeTlsConnect, TlsConnect};
use tokio_postgres::{Config, NoTls};

use crate::members::Member;
use crate::primary::Primary;
use crate::{Database, DatabaseError, RoleLogin};

const LOGIN_TIMEOUT: Duration = Duration::from_secs(3);
const SSL_REQUEST: [u8; 8] = [0, 0, 0, 8, 4, 210, 22, 47];

pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// Tells whether the server that a connection has reached is still the selected primary.
#[derive(Clone)]
pub struct PrimaryWatch(watch::Receiver<Option<Primary>>);

impl PrimaryWatch {
    pub fn has_changed(&self) -> bool {
        self.0.has_changed().unwrap_or(true)
    }

    pub async fn wait_for_change(&self) {
        let _ = self.0.clone().changed().await;
    }
}

impl Database {
    /// Watches the primary that is selected now.
    pub fn watch_primary(&self) -> PrimaryWatch {
        PrimaryWatch(self.tracker.selection.subscribe())
    }

    /// Returns a socket whose server awaits the first query. `options` are command-line options for
    /// the backend: they override the role's own defaults, and `RESET` returns to them.
    pub async fn open_role_socket(
        &self,
        login: &RoleLogin,
        options: &str,
    ) -> Result<(Box<dyn Socket>, PrimaryWatch), DatabaseError> {
        let (member, config, watch) = self.configure_login(login, options)?;
        let log_in = async {
            self.wait_for_lock_monitor().await;
            let socket = open_socket(&member).await;
            let mut socket =
                socket.map_err(|error| DatabaseError::Connection(error.to_string()))?;
            // The library authenticates. Its connection is never polled, so it sends nothing more.
            drop(config.connect_raw(&mut socket, NoTls).await?);
            Ok((socket, watch))
        };
        let result = tokio::time::timeout(LOGIN_TIMEOUT, log_in).await;
        result.unwrap_or_else(|_| Err(DatabaseError::Connection("timed out".into())))
    }

    fn configure_login(
        &self,
        login: &RoleLogin,
        options: &str,
    ) -> Result<(Arc<Member>, Config, PrimaryWatch), DatabaseError> {
        let mut selection = self.tracker.selection.subscribe();
        let primary = *selection.borrow_and_update();
        let primary = primary.ok_or(DatabaseError::Connection("no primary is known".into()))?;
        let member = self.tracker.members.get_member(primary.member_index);
        let shared = &member.config;
        let database_name = shared.get_dbname().or(shared.get_user());
        let mut config = Config::new();
        config
            .user(&login.role_name)
            .password(&login.password)
            .dbname(database_name.unwrap_or_default())
            .application_name("clonesafe-sql")
            .ssl_mode(SslMode::Disable)
            .options(format!(
                "{options} -c synchronous_commit={}",
                login.commit_mode
            ));
        Ok((member, config, PrimaryWatch(selection)))
    }
}

/// Connects to `member`, with TLS if its URL requires that.
async fn open_socket(member: &Member) -> std::io::Result<Box<dyn Socket>> {
    let config = &member.config;
    let port = config.get_ports()[0];
    let host = match &config.get_hosts()[0] {
        Host::Tcp(host) => host,
        Host::Unix(directory) => {
            let path = directory.join(format!(".s.PGSQL.{port}"));
            return Ok(Box::new(UnixStream::connect(path).await?));
        }
    };
    let mut stream = match config.get_hostaddrs() {
        [address, ..] => TcpStream::connect((*address, port)).await?,
        [] => TcpStream::connect((host.as_str(), port)).await?,
    };
    stream.set_nodelay(true)?;
    let socket = socket2::SockRef::from(&stream);
    socket.set_tcp_user_timeout(config.get_tcp_user_timeout().copied())?;
    let interval = config.get_keepalives_idle();
    let keepalive = socket2::TcpKeepalive::new().with_time(interval);
    socket.set_tcp_keepalive(&keepalive.with_interval(interval))?;
    if config.get_ssl_mode() == SslMode::Disable {
        return Ok(Box::new(stream));
    }
    stream.write_all(&SSL_REQUEST).await?;
    if stream.read_u8().await? != b'S' {
        return Err(std::io::Error::other("the server does not support TLS"));
    }
    let connector =
        MakeTlsConnect::<TcpStream>::make_tls_connect(&mut member.tls.load_connector(), host);
    let connector = connector.map_err(std::io::Error::other)?;
    Ok(Box::new(connector.connect(stream).await?))
}
