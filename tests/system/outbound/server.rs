//! Servers that record what functions send to them.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;

/// The record header, the handshake header and the version precede a ClientHello's random.
const CLIENT_RANDOM_RANGE: std::ops::Range<usize> = 11..43;

#[derive(Clone)]
pub struct Connection {
    pub accepted_at: Instant,
    /// For a TLS server, the client random.
    pub bytes: Vec<u8>,
    pub end: Option<Result<(), std::io::ErrorKind>>,
}

#[derive(Clone)]
pub struct Server {
    pub port: u16,
    connections: Arc<Mutex<Vec<Connection>>>,
}

/// Also returns its self-signed certificate for `name`, as PEM.
pub fn create_tls_acceptor(name: &str) -> (TlsAcceptor, String) {
    let identity = rcgen::generate_simple_self_signed([name.to_owned()]).unwrap();
    let chain = vec![identity.cert.der().clone()];
    let builder = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    let builder = builder
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth();
    let config = builder.with_single_cert(chain, identity.signing_key.into());
    let acceptor = TlsAcceptor::from(Arc::new(config.unwrap()));
    (acceptor, identity.cert.pem())
}

impl Server {
    /// Sends everything back once the client has finished sending.
    pub async fn start_echo() -> Self {
        Self::start_listener(None).await
    }

    /// Answers `hello`. Also returns its certificate for `name`, as PEM.
    pub async fn start_tls(name: &str) -> (Self, String) {
        let (acceptor, certificate) = create_tls_acceptor(name);
        (Self::start_listener(Some(acceptor)).await, certificate)
    }

    pub fn list_connections(&self) -> Vec<Connection> {
        self.connections.lock().clone()
    }

    async fn start_listener(acceptor: Option<TlsAcceptor>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let server = Self {
            port: listener.local_addr().unwrap().port(),
            connections: Arc::default(),
        };
        let handle = server.clone();
        tokio::spawn(async move {
            for index in 0.. {
                let (stream, _) = listener.accept().await.unwrap();
                server.connections.lock().push(Connection {
                    accepted_at: Instant::now(),
                    bytes: Vec::new(),
                    end: None,
                });
                let (server, acceptor) = (server.clone(), acceptor.clone());
                tokio::spawn(async move {
                    let result = match acceptor {
                        Some(acceptor) => server.serve_tls(index, stream, acceptor).await,
                        None => server.serve_echo(index, stream).await,
                    };
                    let end = &mut server.connections.lock()[index].end;
                    end.get_or_insert(result.map_err(|error| error.kind()));
                });
            }
        });
        handle
    }

    async fn serve_echo(&self, index: usize, mut stream: TcpStream) -> std::io::Result<()> {
        let mut buffer = vec![0; 65_536];
        while let length @ 1.. = stream.read(&mut buffer).await? {
            self.connections.lock()[index]
                .bytes
                .extend(&buffer[..length]);
        }
        self.connections.lock()[index].end = Some(Ok(()));
        let bytes = self.connections.lock()[index].bytes.clone();
        stream.write_all(&bytes).await
    }

    async fn serve_tls(
        &self,
        index: usize,
        stream: TcpStream,
        acceptor: TlsAcceptor,
    ) -> std::io::Result<()> {
        let mut hello = [0; CLIENT_RANDOM_RANGE.end];
        assert_eq!(stream.peek(&mut hello).await?, hello.len());
        self.connections.lock()[index].bytes = hello[CLIENT_RANDOM_RANGE].to_vec();
        let mut stream = acceptor.accept(stream).await?;
        stream.write_all(b"hello").await?;
        stream.flush().await?;
        stream.read_u8().await.map(drop)
    }
}
