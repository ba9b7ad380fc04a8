//! What `deploy` refuses under the Java and Node runtimes.

use super::try_deploy_files;
use crate::harness::Cluster;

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
