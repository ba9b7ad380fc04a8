//! The status page in Chromium, through WebDriver.

use std::process::Command;

use clonesafe_transport::ReservedPort;
use reqwest::Method;
use serde_json::{Value, json};

use super::{ToolProcess, fetch_path};
use crate::harness::{Client, Cluster, Response, wait_until};
use crate::http_routes::{deploy_mirror, format_mirror_path};

const MARKUP: &str = "<img src=x><b>bold</b>";
/// Replaces the hosts in each later status with 1,000, of which one is offline and named by markup.
const REPLACE_HOSTS: &str = "
    const [name, fetchOriginal] = [arguments[0], window.fetch];
    window.fetch = async (...parameters) => {
        const status = await (await fetchOriginal(...parameters)).json();
        const host = {address: null, condition: 'live', call_count: 0, image_count: 0};
        status.hosts = Array.from({length: 999}, (_, index) => ({...host, name: `host-${index}`}));
        status.hosts.push({...host, name, condition: 'offline'});
        status.problems = [{is_critical: false, summary: name, remedy: `Run \\`${name}\\`.`}];
        return Response.json(status);
    };";

pub struct Browser {
    driver: Client,
    session_path: String,
    _process: ToolProcess,
}

impl Browser {
    pub async fn start_session(cluster: &Cluster) -> Self {
        let port = ReservedPort::pick().unwrap();
        let directory = cluster.create_directory("browser");
        let mut command = Command::new("chromedriver");
        command.arg(format!("--port={}", port.get_address().port()));
        command.env("HOME", &directory).env("TMPDIR", &directory);
        let mut browser = Self {
            driver: Client::new(&format!("http://{}", port.get_address()), "none"),
            session_path: "/session".to_owned(),
            _process: ToolProcess::spawn_command(cluster, "chromedriver", &mut command),
        };
        wait_until("chromedriver listens", async || {
            tokio::net::TcpStream::connect(port.get_address())
                .await
                .is_ok()
        })
        .await;
        let mut arguments = Vec::from_iter(
            "--headless --disable-gpu --disable-quic --no-first-run --disable-sync \
             --disable-background-networking --disable-component-update"
                .split(' '),
        );
        arguments.extend(
            rustix::process::geteuid()
                .is_root()
                .then_some("--no-sandbox"),
        );
        let capabilities = json!({"goog:chromeOptions": {"args": arguments}});
        let session = browser
            .send_command("", json!({"capabilities": {"alwaysMatch": capabilities}}))
            .await;
        browser.session_path = format!("/session/{}", session["sessionId"].as_str().unwrap());
        browser
    }

    pub async fn send_command(&self, path: &str, body: Value) -> Value {
        let path = format!("{}{path}", self.session_path);
        let request = self.driver.build_request(Method::POST, &path).json(&body);
        let response = Response::send_request(request).await.unwrap();
        assert_eq!(response.status, 200, "{path}: {}", response.body);
        response.parse_json()["value"].take()
    }

    async fn run_script(&self, script: &str, argument: &str) -> Value {
        self.send_command(
            "/execute/sync",
            json!({"script": script, "args": [argument]}),
        )
        .await
    }

    pub async fn type_text(&self, selector: &str, text: &str) {
        let query = json!({"using": "css selector", "value": selector});
        let element = self.send_command("/element", query).await;
        let id = element.as_object().unwrap().values().next().unwrap();
        let path = format!("/element/{}/value", id.as_str().unwrap());
        self.send_command(&path, json!({"text": text})).await;
    }

    pub async fn wait_for_text(&self, selector: &str, expected: &str) {
        let script = "const element = document.querySelector(arguments[0]);
            return element?.checkVisibility() ? element.textContent : ''";
        wait_until(&format!("{selector} shows {expected}"), async || {
            let text = self.run_script(script, selector).await;
            text.as_str().unwrap().contains(expected)
        })
        .await;
    }
}

pub async fn check_page(cluster: &Cluster) {
    let client = cluster.get_client();
    let page = fetch_path(client, "/status").await;
    let policy = page.get_header("content-security-policy");
    assert!(policy.starts_with("default-src 'none';") && !policy.contains("unsafe"));

    let browser = Browser::start_session(cluster).await;
    let url = format!("{}/status", client.gateway_url);
    browser.send_command("/url", json!({"url": url})).await;
    browser.type_text("#token", "wrong\n").await;
    browser
        .wait_for_text("#sign-in-error", "refused the token")
        .await;
    browser
        .type_text("#token", &format!(" {}\n", client.api_token))
        .await;
    browser.wait_for_text("#figures", "Committed4last").await;
    browser.wait_for_text("#versions", "cold1100%2 of 2").await;
    browser.wait_for_text("#hosts", "host-1").await;
    browser.wait_for_text("#database", "Connections").await;
    let script = "return document.querySelector(arguments[0]).getAttribute('d')";
    let path = browser.run_script(script, "#latency-chart path.cold").await;
    assert!(path.as_str().unwrap().starts_with('M') && !path.to_string().contains("NaN"));

    let script = "return performance.getEntries().map(entry => entry.name).filter(name => name.includes('//'))";
    for resource in browser.run_script(script, "").await.as_array().unwrap() {
        let resource = resource.as_str().unwrap();
        assert!(
            resource.starts_with(&client.gateway_url) && !resource.contains(['?', '#']),
            "{resource}"
        );
    }

    browser.send_command("/refresh", json!({})).await;
    browser.run_script(REPLACE_HOSTS, MARKUP).await;
    browser
        .wait_for_text("#hosts tr:nth-child(2)", MARKUP)
        .await;
    browser.wait_for_text("#problems", MARKUP).await;
    browser.wait_for_text("#omitted-hosts", "980 more").await;
    browser.type_text("#host-filter", "HOST-998").await;
    browser
        .wait_for_text("#hosts tr:nth-child(2)", "host-998")
        .await;

    // Script errors and violations of the policy appear here, beside the refusal of the wrong token.
    let log = browser
        .send_command("/se/log", json!({"type": "browser"}))
        .await;
    let records = log.as_array().unwrap();
    assert!(
        records
            .iter()
            .any(|record| record.to_string().contains("401")),
        "{log}"
    );
    assert!(
        records.iter().all(|record| record["source"] == "network"),
        "{log}"
    );

    browser
        .run_script("window.fetch = () => Promise.reject()", "")
        .await;
    browser.wait_for_text("#verdict", "does not answer").await;
    browser.type_text("#sign-out", "\n").await;
    browser.wait_for_text("#sign-in", "API token").await;
    assert_eq!(
        browser.run_script("return sessionStorage.length", "").await,
        0
    );
}

/// Returns what a handler's page finds in the storage of a tab that is signed in to the status page.
async fn read_storage_from_a_route(cluster: &Cluster, browser: &Browser) -> String {
    let Client {
        gateway_url,
        api_token,
        ..
    } = cluster.get_client();
    let open_page = async |path: &str| {
        browser
            .send_command("/url", json!({"url": format!("{gateway_url}{path}")}))
            .await
    };
    open_page("/status").await;
    browser.run_script("sessionStorage.clear()", "").await;
    open_page("/status").await;
    browser.type_text("#token", &format!("{api_token}\n")).await;
    let path = format_mirror_path(&json!({
        "statusCode": 200,
        "headers": {"Content-Type": "text/html", "Content-Security-Policy": "sandbox allow-scripts allow-same-origin"},
        "body": "<script>try { document.title = JSON.stringify(sessionStorage) } catch (error) { document.title = error.name }</script>",
    }));
    crate::harness::wait_for_value("the handler's script has run", async || {
        open_page(&path).await;
        let title = browser.run_script("return document.title", "").await;
        Some(title.as_str()?.to_owned()).filter(|title| !title.is_empty())
    })
    .await
}

#[tokio::test]
async fn handlers_page_cannot_read_the_status_pages_token_unless_its_sandbox_is_skipped() {
    let mut cluster = Cluster::start_default().await;
    deploy_mirror(&cluster, "[http]").await;
    let browser = Browser::start_session(&cluster).await;
    // As behind a proxy that adds a credential.
    let token = cluster.get_client().api_token.clone();
    let parameters = json!({"headers": {"Authorization": format!("Bearer {token}")}});
    for name in ["Network.enable", "Network.setExtraHTTPHeaders"] {
        browser
            .send_command(
                "/goog/cdp/execute",
                json!({"cmd": name, "params": parameters}),
            )
            .await;
    }
    assert_eq!(
        read_storage_from_a_route(&cluster, &browser).await,
        "SecurityError"
    );

    cluster.set_faults(&["skip_page_sandbox"]);
    cluster.restart_nodes().await;
    assert!(
        read_storage_from_a_route(&cluster, &browser)
            .await
            .contains(&token)
    );
}
