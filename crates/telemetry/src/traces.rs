//! OpenTelemetry traces. A gateway builds the spans of a request's phases after its response, from the
//! timings in the host's acknowledgement, so hosts reach no collector.

use std::collections::HashMap;
use std::sync::OnceLock;
use std::time::{Duration, Instant, SystemTime};

use clonesafe_protocol::phase::{Phase, find_duration};
use clonesafe_protocol::rpc::PhaseTiming;
use http::{HeaderMap, HeaderValue};
use opentelemetry::propagation::TextMapPropagator;
use opentelemetry::trace::{Span, SpanKind, Status, TraceContextExt, Tracer, TracerProvider};
use opentelemetry::{Context, KeyValue};
use opentelemetry_otlp::{ExporterBuildError, SpanExporter, WithExportConfig};
use opentelemetry_sdk::Resource;
use opentelemetry_sdk::propagation::TraceContextPropagator;
use opentelemetry_sdk::trace::{Sampler, SdkTracer, SdkTracerProvider};

const TRACEPARENT: &str = "traceparent";
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static TRACER: OnceLock<SdkTracer> = OnceLock::new();

/// Exports from a thread of its own, and drops spans when its queue is full. Dropping it sends the
/// queued ones.
pub struct TraceExporter(SdkTracerProvider);

impl TraceExporter {
    /// `endpoint` is the base URL of an OTLP/HTTP receiver. `sample_ratio` applies to requests
    /// without a `traceparent`.
    pub fn start_export(endpoint: &str, sample_ratio: f64) -> Result<Self, ExporterBuildError> {
        let url = format!("{}/v1/traces", endpoint.trim_end_matches('/'));
        let exporter = SpanExporter::builder().with_http().with_endpoint(url);
        let sampler = Sampler::TraceIdRatioBased(sample_ratio);
        let provider = SdkTracerProvider::builder()
            .with_resource(Resource::builder().with_service_name("clonesafe").build())
            .with_sampler(Sampler::ParentBased(Box::new(sampler)))
            .with_batch_exporter(exporter.build()?)
            .build();
        TRACER.get_or_init(|| provider.tracer("clonesafe"));
        Ok(Self(provider))
    }
}

impl Drop for TraceExporter {
    fn drop(&mut self) {
        if let Err(error) = self.0.shutdown_with_timeout(FLUSH_TIMEOUT) {
            tracing::warn!(%error, "cannot export the last spans");
        }
    }
}

pub struct PendingTrace {
    tracer: &'static SdkTracer,
    /// Has the span `invoke`.
    context: Context,
}

/// It has no request ID, because a client can put anything into one.
pub struct FinishedRequest<'a> {
    pub outcome: &'static str,
    pub is_error: bool,
    /// The function's name and the version's number, once the request has a route.
    pub version: Option<(&'a str, u32)>,
    pub timings: &'a [PhaseTiming],
}

impl PendingTrace {
    /// Returns `None` unless an exporter runs.
    pub fn start_trace(headers: &HeaderMap, start_time: Instant) -> Option<Self> {
        let tracer = TRACER.get()?;
        let root = (tracer.span_builder("invoke"))
            .with_kind(SpanKind::Server)
            .with_start_time(SystemTime::now() - start_time.elapsed())
            .start_with_context(tracer, &extract_parent(headers));
        let context = Context::new().with_span(root);
        Some(Self { tracer, context })
    }

    /// Names the span of `trace`, or else the client's. The result is empty if neither exists.
    pub fn format_traceparent(trace: Option<&Self>, headers: &HeaderMap) -> String {
        let context = match trace {
            Some(trace) => &trace.context,
            None if headers.contains_key(TRACEPARENT) => &extract_parent(headers),
            None => return String::new(),
        };
        let mut carrier = HashMap::new();
        TraceContextPropagator::new().inject_context(context, &mut carrier);
        carrier.remove(TRACEPARENT).unwrap_or_default()
    }

    pub fn export_spans(self, request: &FinishedRequest) {
        let (root, end_time) = (self.context.span(), SystemTime::now());
        if !root.is_recording() {
            return;
        }
        root.set_attribute(KeyValue::new("clonesafe.outcome", request.outcome));
        if let Some((name, number)) = request.version {
            root.set_attribute(KeyValue::new("faas.name", name.to_owned()));
            root.set_attribute(KeyValue::new("faas.version", number.to_string()));
        }
        if request.is_error {
            root.set_status(Status::error(request.outcome));
        }
        self.export_phases(&self.context, request.timings, end_time);
        root.end_with_timestamp(end_time);
    }

    /// Hosts report only durations. The phases are laid out backward from `end_time`, so the time
    /// in the gateway and on the network appears before the first one.
    fn export_phases(&self, root: &Context, timings: &[PhaseTiming], end_time: SystemTime) {
        let find_duration = |phase| find_duration(timings, phase);
        let export_span = |parent: &Context, phase: Phase, start_time| {
            let builder = self
                .tracer
                .span_builder(phase.get_name())
                .with_start_time(start_time);
            let mut span = builder.start_with_context(self.tracer, parent);
            span.end_with_timestamp(start_time + find_duration(phase).unwrap_or_default());
            Context::new().with_span(span)
        };
        let [Some(queue), Some(handler), Some(commit)] =
            [Phase::Queue, Phase::Handler, Phase::Commit].map(find_duration)
        else {
            return;
        };
        let handler_start = end_time - commit - handler;
        export_span(root, Phase::Handler, handler_start);
        export_span(root, Phase::Commit, end_time - commit);
        let resume = find_duration(Phase::Resume).zip(find_duration(Phase::Hooks));
        (root.span()).set_attribute(KeyValue::new("faas.coldstart", resume.is_some()));
        let Some((resume, hooks)) = resume else {
            export_span(root, Phase::Queue, handler_start - queue);
            return;
        };
        let resume_start = handler_start - resume;
        let parent = export_span(root, Phase::Resume, resume_start);
        export_span(&parent, Phase::Queue, resume_start);
        export_span(&parent, Phase::Restore, resume_start + queue);
        export_span(&parent, Phase::Lease, resume_start + queue);
        export_span(&parent, Phase::Hooks, handler_start - hooks);
    }
}

fn extract_parent(headers: &HeaderMap) -> Context {
    match headers.get(TRACEPARENT).map(HeaderValue::to_str) {
        Some(Ok(text)) => {
            let carrier = HashMap::from([(TRACEPARENT.to_owned(), text.to_owned())]);
            TraceContextPropagator::new().extract_with_context(&Context::new(), &carrier)
        }
        _ => Context::new(),
    }
}
