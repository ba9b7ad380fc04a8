//! Powertools' idempotency stores a result before the commit, so it excludes the ledger and SQL.

use std::fs;

use serde_json::json;

use crate::harness::{Cluster, CommandOutput};
use crate::sql::invoke_until_answered;

const SDK: &str = "handler = 'app.handler'";
const AWSLAMBDARIC: &str = "command = ['python3', '-m', 'awslambdaric', 'app.handler']";
const REQUIREMENTS: &str = "aws-lambda-powertools==3.42.3\nawslambdaric==4.2.3\nboto3==1.45.14";
const REMEDY: &str = "send the decorator's key as Idempotency-Key";

const LAZY_IMPORT: &str = "def charge():
    from aws_lambda_powertools.utilities.idempotency import idempotent_function\n";
/// Like an import in a dependency, this shows only when it runs.
const DYNAMIC_IMPORT: &str = "__import__('aws_lambda_powertools.utilities.idempotency')\n";
const LEDGER: &str = "ledger = clonesafe.Ledger()\n";
const LAZY_LEDGER: &str =
    "def handler(event, context): clonesafe.Ledger().stage_entries(context, [1])\n";

async fn try_deploy(cluster: &Cluster, statements: &[&str], settings: &[&str]) -> CommandOutput {
    let source = "import clonesafe\ndef handler(event, context): pass\n".to_owned();
    let directory = cluster.write_python_function("pay", &(source + &statements.concat()), "");
    let manifest = format!(
        "name = 'pay'\nruntime = 'python'\nenv.AWS_EC2_METADATA_DISABLED = true\n\
         handler_timeout = '60s'\nclone_check.enabled = false\n{}",
        settings.join("\n")
    );
    fs::write(directory.join("function.toml"), manifest).unwrap();
    fs::write(directory.join("requirements.txt"), REQUIREMENTS).unwrap();
    cluster.try_deploy(directory, &[]).await
}

#[tokio::test]
async fn idempotency_with_the_ledger_or_sql_fails_the_deploy() {
    let cluster = Cluster::start_default().await;
    for (statements, settings) in [
        (&[LAZY_IMPORT, LAZY_LEDGER][..], &[SDK][..]),
        (&[LAZY_IMPORT], &[AWSLAMBDARIC, "[sql]"]),
        (&[DYNAMIC_IMPORT, LEDGER], &[SDK]),
        (&[LEDGER, DYNAMIC_IMPORT], &[AWSLAMBDARIC]),
        (&[DYNAMIC_IMPORT], &[SDK, "[sql]"]),
        (&[DYNAMIC_IMPORT], &[AWSLAMBDARIC, "[sql]"]),
    ] {
        (try_deploy(&cluster, statements, settings).await).assert_failure(REMEDY);
    }
}

#[tokio::test]
async fn dynamic_import_in_a_handler_fails_its_request() {
    let cluster = Cluster::start_default().await;
    let statements = [LAZY_LEDGER.trim_end(), "; ", DYNAMIC_IMPORT];
    (try_deploy(&cluster, &statements, &[SDK]).await).assert_success();
    let response = invoke_until_answered(&cluster, "pay", json!({})).await;
    assert!(response.body.contains(REMEDY), "{response:?}");
    assert_eq!(cluster.count_ledger_entries().await, 0);
}

#[tokio::test]
async fn other_uses_of_powertools_are_accepted() {
    let cluster = Cluster::start_default().await;
    let logger_import = "from aws_lambda_powertools import Logger\n";
    let disabled = "env.POWERTOOLS_IDEMPOTENCY_DISABLED = 1\n[sql]";
    for (statements, setting) in [
        (&[LAZY_IMPORT, DYNAMIC_IMPORT][..], ""),
        (&[logger_import, LAZY_LEDGER], "[sql]"),
        (&[LAZY_IMPORT, DYNAMIC_IMPORT, LAZY_LEDGER], disabled),
    ] {
        (try_deploy(&cluster, statements, &[SDK, setting]).await).assert_success();
        let response = invoke_until_answered(&cluster, "pay", json!({})).await;
        assert!(response.is_acknowledged(), "{response:?}");
    }
    assert_eq!(cluster.count_ledger_entries().await, 2);
}
