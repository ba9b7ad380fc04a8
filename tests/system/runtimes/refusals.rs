//! What `deploy` refuses under the Java and Node runtimes.

use super::try_deploy_files;
use crate::harness::{Cluster, find_repository_path};

const POWERTOOLS_REMEDY: &str = "key as Idempotency-Key";

/// The dependencies have only the names by which they are recognized.
#[tokio::test]
async fn dependency_on_powertools_idempotency_excludes_the_ledger_and_sql() {
    let cluster = Cluster::start_default().await;
    let java_files = [
        (
            "Main.java",
            "public class Main { Object ledger = new clonesafe.Ledger(); public void handleRequest() {} }",
        ),
        (
            "Idempotency.java",
            "package software.amazon.lambda.powertools.idempotency; class Idempotency {}",
        ),
    ];
    let node_files = [
        ("Main.js", "require('clonesafe').stageEntries({}, [])"),
        (
            "node_modules/@aws-lambda-powertools/idempotency/index.js",
            "",
        ),
    ];
    for (settings, files) in [
        ("runtime = 'java'\nhandler = 'Main'", java_files),
        ("runtime = 'node'\nhandler = 'Main.handler'", node_files),
    ] {
        (try_deploy_files(&cluster, settings, &files).await).assert_failure(POWERTOOLS_REMEDY);
        let settings = format!("{settings}\n[sql]");
        (try_deploy_files(&cluster, &settings, &files[1..]).await)
            .assert_failure(POWERTOOLS_REMEDY);
    }
}

#[tokio::test]
async fn sdk_accepts_no_runtime_but_its_own() {
    let cluster = Cluster::start_default().await;
    let settings = "runtime = 'java'\nhandler = 'Main'\nbuild = ['sh', '-c', 'cc -shared -o lua.so lua.c && javac Main.java']";
    let files = [
        (
            "Main.java",
            r#"public class Main { { System.load("/var/task/lua.so"); } public void handleRequest() {} }"#,
        ),
        ("lua.c", "void lua_newstate(void) {}"),
    ];
    (try_deploy_files(&cluster, settings, &files).await).assert_failure("contains the Lua runtime");
}

#[tokio::test]
async fn hook_is_refused_under_a_command_that_would_not_run_it() {
    let cluster = Cluster::start_default().await;
    let sdk = find_repository_path("sdk").display().to_string();
    let source = format!("require('{sdk}/node').registerAfterRestore(() => {{}})");
    let settings =
        format!("command = ['node', 'client.js']\ninclude = ['{sdk}/node']\nreseeds_itself = true");
    (try_deploy_files(&cluster, &settings, &[("client.js", &source)]).await)
        .assert_failure("would never run");

    let source = r#"public class Main {
        public Main() throws Exception {
            var location = clonesafe.Hook.class.getProtectionDomain().getCodeSource().getLocation();
            var loader = new java.net.URLClassLoader(new java.net.URL[] {location}, null);
            Class<?> hookType = loader.loadClass("clonesafe.Hook");
            Object hook = java.lang.reflect.Proxy.newProxyInstance(loader, new Class<?>[] {hookType}, (a, b, c) -> null);
            loader.loadClass("clonesafe.Clonesafe").getMethod("registerAfterRestore", hookType).invoke(null, hook);
        }
        public void handleRequest() {}
    }"#;
    let settings = "runtime = 'java'\nhandler = 'Main'";
    (try_deploy_files(&cluster, settings, &[("Main.java", source)]).await)
        .assert_failure("would never run");
}
