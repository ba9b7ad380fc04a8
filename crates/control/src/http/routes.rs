//! Every route of the HTTP API. The router, the authorization, the event log, the OpenAPI document
//! and the test of refusals all follow from this table.

use axum::http::StatusCode;
use clonesafe_image::MAX_OBJECT_BYTES;
use clonesafe_invoke::http::Access::{AnyFunction, Cluster, Function, Public};
use clonesafe_invoke::http::{InvokeQuery, OPTION_HEADERS, invoke_function};
use clonesafe_protocol::access::Scope::{Admin, Deploy, Invoke, Ledger, ReadOnly};
use clonesafe_protocol::access::{
    CallerRequest, CredentialRequest, CredentialStatus, LoggedEvent, NewCredential,
};
use clonesafe_protocol::api::{
    AuditReport, DeployEvent, DeployRequest, HostStateRequest, HostStatus, JoinTokenRequest,
    JoinTokenStatus, KeyStatus, MigrationReport, MigrationRequest, NewJoinToken, ObjectIdList,
    Retention, SecretStatus, SecretVersion, Ticket,
};
use clonesafe_protocol::diagnostics::{LogLine, RequestReport};
use clonesafe_protocol::feed::{FeedPage, FeedQuery};
use clonesafe_protocol::images::ImageReport;
use clonesafe_protocol::limits::MAX_SECRET_BYTES;
use clonesafe_protocol::messages::{
    CancellationRequest, ChangeConfirmation, MessageQuery, MessageStatus, Redrive, RedriveRequest,
};
use clonesafe_protocol::rpc::FunctionTraffic;
use clonesafe_protocol::status::{ClusterStatus, NodeStatus, ScrapeTarget};
use clonesafe_protocol::versions::{Revocation, RevocationRequest, TrafficRequest, VersionList};

use super::cells::CellQuery;
use super::route::{JSON, Route};
use super::{
    audit, check_health, credentials, deployments, diagnostics, events, hosts, images, keys,
    messages, migrations, monitoring, objects, openapi, retention, secrets, tickets, versions,
};

#[rustfmt::skip]
pub(super) fn list_routes() -> Vec<Route> {
    vec![
        Route::new("GET /healthz", Public, check_health).with_raw_response(JSON),
        Route::new("GET /openapi.json", Public, openapi::get_openapi_document).with_raw_response(JSON),
        Route::new("GET /status", Public, monitoring::get_status_page).with_raw_response("text/html"),
        Route::new("GET /status.js", Public, monitoring::get_status_script).with_raw_response("text/javascript"),
        Route::new("GET /status.css", Public, monitoring::get_status_style).with_raw_response("text/css"),

        Route::new("POST /2015-03-31/functions/{name}/invocations", Function(Invoke), invoke_function)
            .with_query::<InvokeQuery>().with_headers(&OPTION_HEADERS)
            .with_raw_request(JSON).with_raw_response(JSON).with_empty_response(StatusCode::NO_CONTENT)
            .disable_logging(),

        Route::new("GET /v1/functions", AnyFunction(ReadOnly), versions::list_functions)
            .with_response::<Vec<FunctionTraffic>>(),
        Route::new("GET /v1/functions/{name}/versions", Function(ReadOnly), versions::list_versions)
            .with_response::<VersionList>(),
        Route::new("GET /v1/functions/{name}/image", Function(ReadOnly), images::inspect_image)
            .with_query::<images::Selector>().with_response::<ImageReport>(),
        Route::new("GET /v1/functions/{name}/logs", Function(ReadOnly), diagnostics::read_logs)
            .with_query::<diagnostics::LogQuery>().with_response_lines::<LogLine>(),
        Route::new("GET /v1/functions/{name}/request", Function(ReadOnly), diagnostics::describe_request)
            .with_query::<diagnostics::RequestQuery>().with_response::<RequestReport>(),
        Route::new("GET /v1/functions/{name}/secrets", Function(ReadOnly), secrets::list_secrets)
            .with_response::<Vec<SecretStatus>>(),

        Route::new("POST /v1/objects/missing", AnyFunction(Deploy), objects::find_missing_objects)
            .with_request::<ObjectIdList>().with_response::<ObjectIdList>().disable_logging(),
        Route::new("PUT /v1/objects/{object_id}", AnyFunction(Deploy), objects::put_object)
            .with_raw_request("application/octet-stream").with_body_limit(MAX_OBJECT_BYTES)
            .with_empty_response(StatusCode::NO_CONTENT).disable_logging(),
        Route::new("POST /v1/functions/{name}/tickets", Function(Deploy), tickets::create_ticket)
            .with_response::<Ticket>().disable_logging(),
        Route::new("POST /v1/functions/{name}/deployments", Function(Deploy), deployments::deploy_function)
            .with_request::<DeployRequest>().with_logged_fields::<deployments::DeploySummary>()
            .with_response_lines::<DeployEvent>(),
        Route::new("POST /v1/functions/{name}/migrations", Function(Deploy), migrations::migrate_function)
            .with_request::<MigrationRequest>().with_response::<MigrationReport>(),
        Route::new("POST /v1/functions/{name}/traffic", Function(Deploy), versions::change_traffic)
            .with_logged_request::<TrafficRequest>().with_response_lines::<DeployEvent>(),
        Route::new("PUT /v1/functions/{name}/pause", Function(Deploy), versions::pause_function)
            .with_response::<FunctionTraffic>(),
        Route::new("DELETE /v1/functions/{name}/pause", Function(Deploy), versions::unpause_function)
            .with_response::<FunctionTraffic>(),
        Route::new("PUT /v1/functions/{name}/secrets/{secret}", Function(Deploy), secrets::set_secret)
            .with_raw_request("text/plain").with_body_limit(MAX_SECRET_BYTES).with_response::<SecretVersion>(),
        Route::new("DELETE /v1/functions/{name}/secrets/{secret}", Function(Deploy), secrets::delete_secret)
            .with_response::<SecretVersion>(),

        Route::new("POST /v1/functions/{name}/revocations", Function(Admin), versions::revoke_version)
            .with_logged_request::<RevocationRequest>().with_response::<Revocation>(),
        Route::new("DELETE /v1/functions/{name}", Function(Admin), versions::delete_function)
            .with_response::<FunctionTraffic>(),

        Route::new("GET /v1/functions/{name}/messages", Function(ReadOnly), messages::list_messages)
            .with_query::<MessageQuery>().with_response::<Vec<MessageStatus>>(),
        Route::new("POST /v1/functions/{name}/messages/redrives", Function(Deploy), messages::redrive_messages)
            .with_logged_request::<RedriveRequest>().with_response::<Redrive>(),
        Route::new("POST /v1/functions/{name}/messages/cancellations", Function(Deploy), messages::cancel_message)
            .with_logged_request::<CancellationRequest>().with_response::<ChangeConfirmation>(),
        Route::new("POST /v1/functions/{name}/messages/resumptions", Function(Deploy), messages::resume_messages)
            .with_response::<ChangeConfirmation>(),
        Route::new("PUT /v1/functions/{name}/feed", Function(Admin), messages::enable_feed)
            .with_response::<ChangeConfirmation>().disable_path_ticket(),
        Route::new("GET /v1/functions/{name}/feed", Function(Ledger), messages::read_feed)
            .with_query::<FeedQuery>().with_response::<FeedPage>(),

        Route::new("POST /v1/audit", Cluster(ReadOnly), audit::audit_ledger)
            .with_query::<audit::AuditQuery>().with_response::<AuditReport>().disable_logging(),
        Route::new("GET /v1/events", Cluster(ReadOnly), events::list_events)
            .with_query::<events::EventQuery>().with_response::<Vec<LoggedEvent>>(),
        Route::new("GET /v1/hosts", Cluster(ReadOnly), hosts::list_hosts)
            .with_query::<CellQuery>().with_response::<Vec<HostStatus>>(),
        Route::new("GET /v1/keys", Cluster(ReadOnly), keys::list_keys)
            .with_response::<Vec<KeyStatus>>(),
        Route::new("GET /v1/status", Cluster(ReadOnly), monitoring::get_status)
            .with_response::<ClusterStatus>(),
        Route::new("GET /v1/nodes", Cluster(ReadOnly), monitoring::list_scrape_targets)
            .with_response::<Vec<ScrapeTarget>>(),
        Route::new("GET /v1/nodes/metrics", Cluster(ReadOnly), monitoring::get_node_metrics)
            .with_query::<monitoring::NodeQuery>().with_raw_response("application/openmetrics-text"),
        Route::new("GET /v1/nodes/health", Cluster(ReadOnly), monitoring::get_node_health)
            .with_query::<monitoring::NodeQuery>().with_response::<NodeStatus>(),
        Route::new("GET /v1/retention", Cluster(ReadOnly), retention::get_retention)
            .with_response::<Retention>(),

        Route::new("PUT /v1/retention", Cluster(Admin), retention::set_retention)
            .with_logged_request::<Retention>().with_response::<Retention>(),
        Route::new("PUT /v1/hosts/{host}/state", Cluster(Admin), hosts::set_host_state)
            .with_query::<CellQuery>().with_logged_request::<HostStateRequest>().with_empty_response(StatusCode::OK)
            .disable_path_ticket(),
        Route::new("GET /v1/join-tokens", Cluster(Admin), hosts::list_join_tokens)
            .with_query::<CellQuery>().with_response::<Vec<JoinTokenStatus>>(),
        Route::new("POST /v1/join-tokens", Cluster(Admin), hosts::create_join_token)
            .with_query::<CellQuery>().with_logged_request::<JoinTokenRequest>().with_response::<NewJoinToken>(),
        Route::new("DELETE /v1/join-tokens/{token_id}", Cluster(Admin), hosts::revoke_join_token)
            .with_empty_response(StatusCode::OK),
        Route::new("POST /v1/keys/root/rotations", Cluster(Admin), keys::rotate_root_key)
            .with_empty_response(StatusCode::OK),
        Route::new("POST /v1/keys/{key}/rotations", Cluster(Admin), keys::rotate_key)
            .with_response::<KeyStatus>(),
        Route::new("GET /v1/credentials", Cluster(Admin), credentials::list_credentials)
            .with_response::<Vec<CredentialStatus>>(),
        Route::new("POST /v1/credentials", Cluster(Admin), credentials::create_credential)
            .with_logged_request::<CredentialRequest>().with_response::<NewCredential>(),
        Route::new("PUT /v1/credentials/{credential}/caller", Cluster(Admin), credentials::set_credential_caller)
            .with_logged_request::<CallerRequest>().with_empty_response(StatusCode::OK),
        Route::new("DELETE /v1/credentials/{credential}", Cluster(Admin), credentials::revoke_credential)
            .with_empty_response(StatusCode::OK),
    ]
}
