//! The spans that a gateway sends to an OTLP/HTTP receiver.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::routing::post;
use bytes::Bytes;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::trace::v1::Span;
use parking_lot::Mutex;
use prost::Message;
use reqwest::Method;
use tokio::net::TcpListener;

use super::{CARD_NUMBER, send_requests};
use crate::harness::{Cluster, Response};

const TRACE_ID: &str = "4bf92f3577b34da6a3ce929d0e0e4736";
const PARENT_ID: &str = "00f067aa0ba902b7";

/// Returns the spans of two requests without `traceparent`, and of one for each of `traceparents`.
/// The second element has the latter's response bodies.
async fn collect_spans(
    cluster: &Cluster,
    sample_ratio: &str,
    traceparents: &[&str],
) -> (Vec<Span>, Vec<String>) {
    let spans = Arc::new(Mutex::new(Vec::new()));
    let received_spans = Arc::clone(&spans);
    let receive_spans = move |body: Bytes| async move {
        let resources = ExportTraceServiceRequest::decode(body)
            .unwrap()
            .resource_spans;
        let scopes = resources.into_iter().flat_map(|item| item.scope_spans);
        received_spans
            .lock()
            .extend(scopes.flat_map(|scope| scope.spans));
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let router = axum::Router::new().route("/v1/traces", post(receive_spans));
    tokio::spawn(axum::serve(listener, router).into_future());

    let gateway = cluster.start_extra_node("gateway", "traced", |command| {
        command.args([
            "--otlp-endpoint",
            &endpoint,
            "--trace-sample-ratio",
            sample_ratio,
        ]);
        command.env("NO_PROXY", "127.0.0.1");
    });
    let gateway = gateway.await;

    let client = gateway.create_client(&cluster.get_client().api_token);
    send_requests(&client, 1).await;
    let mut bodies = Vec::new();
    for traceparent in traceparents {
        let request = client.build_request(Method::POST, "/2015-03-31/functions/cold/invocations");
        let response =
            Response::send_request(request.header("traceparent", *traceparent).body("{}"));
        let response = response.await.unwrap();
        assert!(response.is_acknowledged());
        bodies.push(response.body);
    }
    // The gateway exports its queue as it stops, and this thread must serve that.
    tokio::task::spawn_blocking(|| drop(gateway)).await.unwrap();
    (std::mem::take(&mut *spans.lock()), bodies)
}

pub async fn check_traces(cluster: &Cluster) {
    let [sampled, unsampled] =
        ["01", "00"].map(|flags| format!("00-{TRACE_ID}-{PARENT_ID}-{flags}"));
    let (spans, _) = collect_spans(cluster, "0", &[&sampled, "invalid"]).await;
    assert!(
        spans
            .iter()
            .all(|span| hex::encode(&span.trace_id) == TRACE_ID)
    );
    let by_name = BTreeMap::from_iter(spans.iter().map(|span| (&*span.name, span)));
    assert_eq!(spans.len(), 8, "{spans:?}");
    assert_eq!(hex::encode(&by_name["invoke"].parent_span_id), PARENT_ID);
    assert!(format!("{:?}", by_name["invoke"].attributes).contains("\"cold\""));
    for (parent_name, names) in [
        ("invoke", &["resume", "handler", "commit"][..]),
        ("resume", &["queue", "restore", "hooks"]),
        ("resume", &["queue", "lease", "hooks"]),
    ] {
        let parent = by_name[parent_name];
        let mut time = parent.start_time_unix_nano;
        for span in names.iter().map(|name| by_name[name]) {
            assert_eq!(span.parent_span_id, parent.span_id, "{}", span.name);
            assert!(time <= span.start_time_unix_nano, "{}", span.name);
            time = span.end_time_unix_nano;
        }
        assert_eq!(time, parent.end_time_unix_nano);
    }

    let (spans, _) = collect_spans(cluster, "1", &[&unsampled]).await;
    assert_eq!(
        spans.iter().filter(|span| span.name == "handler").count(),
        2
    );
    assert!(
        spans
            .iter()
            .all(|span| hex::encode(&span.trace_id) != TRACE_ID)
    );
    assert!(!format!("{spans:?}").contains(CARD_NUMBER));
}

#[tokio::test]
async fn handlers_traceparent_names_the_exported_span() {
    let cluster = Cluster::start_default().await;
    let source = "def handler(event, context): return context.traceparent";
    for name in ["warm", "cold"] {
        let directory = cluster.write_python_function(name, source, "clone_check.enabled = false");
        cluster.deploy_directory(directory, &[]).await;
    }
    let (spans, bodies) =
        collect_spans(&cluster, "0", &[&format!("00-{TRACE_ID}-{PARENT_ID}-01")]).await;
    let root = spans.iter().find(|span| span.name == "invoke").unwrap();
    assert_eq!(
        bodies,
        [format!(
            r#""00-{TRACE_ID}-{}-01""#,
            hex::encode(&root.span_id)
        )]
    );
}
