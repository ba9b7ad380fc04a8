//! A merchant's server on the loopback interface. The path of a request is the name of its endpoint.

use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;
use std::sync::Arc;

use axum::http::{HeaderMap, StatusCode, Uri};
use axum::serve::Listener;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use crate::harness::{Cluster, find_repository_path, run_command, wait_for_value};

const VERIFIER_SOURCE: &str = "import json, sys, standardwebhooks
for request in json.load(open(sys.argv[2])):
    standardwebhooks.Webhook(sys.argv[1]).verify(request['body'], request['headers'])";

#[derive(Clone, Debug, Serialize)]
pub struct Request {
    pub endpoint_name: String,
    pub headers: HashMap<String, String>,
    pub body: String,
}

#[derive(Clone)]
pub struct Receiver {
    pub url: String,
    requests: Arc<Mutex<Vec<Request>>>,
    statuses: watch::Sender<HashMap<String, Option<u16>>>,
}

impl Receiver {
    pub async fn start_server(acceptor: Option<TlsAcceptor>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let origin = if acceptor.is_some() {
            "https://localhost"
        } else {
            "http://127.0.0.1"
        };
        let receiver = Self {
            url: format!("{origin}:{}", listener.local_addr().unwrap().port()),
            requests: Arc::default(),
            statuses: watch::Sender::default(),
        };
        let state = receiver.clone();
        let router = axum::Router::new().fallback(move |uri, headers, body| async move {
            let status = state.handle_request(uri, headers, body).await;
            (status, [("location", "/redirected")], "text")
        });
        match acceptor {
            Some(acceptor) => {
                tokio::spawn(axum::serve(TlsListener(listener, acceptor), router).into_future())
            }
            None => tokio::spawn(axum::serve(listener, router).into_future()),
        };
        receiver
    }

    async fn handle_request(&self, uri: Uri, headers: HeaderMap, body: String) -> StatusCode {
        let name = &uri.path()[1..];
        let headers = headers
            .iter()
            .map(|(name, value)| (name.to_string(), value.to_str().unwrap().to_owned()));
        self.requests.lock().push(Request {
            endpoint_name: name.to_owned(),
            headers: headers.collect(),
            body,
        });
        let mut statuses = self.statuses.subscribe();
        let statuses = statuses
            .wait_for(|statuses| statuses.get(name) != Some(&None))
            .await
            .unwrap();
        StatusCode::from_u16(statuses.get(name).copied().flatten().unwrap_or(200)).unwrap()
    }

    /// With `None`, the endpoint's requests wait for another status.
    pub fn set_status(&self, endpoint_name: &str, status: Option<u16>) {
        self.statuses.send_modify(|statuses| {
            statuses.insert(endpoint_name.to_owned(), status);
        });
    }

    /// Runs `webhooks set`, and returns its output, which is the secret of a new endpoint.
    pub async fn set_endpoint(&self, cluster: &Cluster, function_name: &str, name: &str) -> String {
        let url = format!("--url={}/{name}?url-token", self.url);
        let arguments = [
            "webhooks",
            "set",
            function_name,
            name,
            &url,
            "--allow-private",
        ];
        cluster
            .run_client(&arguments)
            .await
            .assert_success()
            .stdout
            .trim()
            .to_owned()
    }

    pub fn list_requests(&self, endpoint_name: &str) -> Vec<Request> {
        let requests = self.requests.lock();
        requests
            .iter()
            .filter(|request| request.endpoint_name == endpoint_name)
            .cloned()
            .collect()
    }

    pub fn list_ids(&self, endpoint_name: &str) -> BTreeSet<String> {
        self.list_requests(endpoint_name)
            .iter()
            .map(|request| request.headers["webhook-id"].clone())
            .collect()
    }

    /// Returns the endpoint's requests once they have at least `id_count` different IDs.
    pub async fn wait_for_ids(&self, endpoint_name: &str, id_count: usize) -> Vec<Request> {
        wait_for_value("the webhooks arrive", async || {
            (self.list_ids(endpoint_name).len() >= id_count)
                .then(|| self.list_requests(endpoint_name))
        })
        .await
    }
}

/// Returns whether the library `standardwebhooks` accepts all `requests`.
pub async fn verify_signatures(secret: &str, requests: &[Request]) -> bool {
    assert!(secret.starts_with("whsec_") && !requests.is_empty());
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, serde_json::to_vec(requests).unwrap()).unwrap();
    let mut command = std::process::Command::new(find_repository_path(".tools/python/bin/python"));
    command
        .args(["-c", VERIFIER_SOURCE, secret])
        .arg(file.path());
    let output = run_command(command).await;
    let is_valid = output.exit_code == Some(0);
    assert!(
        is_valid || output.stderr.contains("No matching signature"),
        "{output:?}"
    );
    is_valid
}

struct TlsListener(TcpListener, TlsAcceptor);

impl Listener for TlsListener {
    type Io = TlsStream<TcpStream>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, SocketAddr) {
        loop {
            let (stream, address) = Listener::accept(&mut self.0).await;
            if let Ok(stream) = self.1.accept(stream).await {
                return (stream, address);
            }
        }
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        self.0.local_addr()
    }
}
