//! `clonesafe init` and `clonesafe deploy`.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use clonesafe_image::MAX_OBJECT_BYTES;
use serde_json::json;

use super::{create_python_root, evaluate_expression, write_function};
use crate::harness::{Cluster, create_command, run_command, use_template_build_directory};

fn list_objects(cluster: &Cluster) -> Vec<PathBuf> {
    match fs::read_dir(cluster.get_data_directory().join("store/objects")) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Vec::new(),
        entries => entries
            .unwrap()
            .map(|entry| entry.unwrap().path())
            .collect(),
    }
}

async fn check_template(language: &str) {
    let cluster = Cluster::start_default().await;
    let directory = cluster.get_path().join("my function");
    let arguments = ["init", directory.to_str().unwrap(), "--language", language];
    cluster.run_client(&arguments).await.assert_success();
    cluster
        .run_client(&arguments)
        .await
        .assert_failure("already exists");
    let mut command = cluster.create_client_command(&["deploy", arguments[1]]);
    use_template_build_directory(&mut command);
    run_command(command).await.assert_success();
    let output = cluster
        .run_client(&["invoke", "my-function", "--payload", "{}"])
        .await;
    assert_eq!(output.assert_success().stdout.trim(), "{}");
}

#[tokio::test]
async fn the_rust_template_deploys_as_it_is() {
    check_template("rust").await;
}

#[tokio::test]
async fn the_python_template_deploys_as_it_is() {
    check_template("python").await;
}

#[tokio::test]
async fn a_failed_deployment_names_its_cause_and_leaves_the_previous_version() {
    let cluster = Cluster::start_default().await;
    cluster
        .deploy_directory(write_function(&cluster, ""), &["--env", "VERSION=first"])
        .await;

    let cases = [
        (
            "build = ['sh', '-c', 'echo compiler $((6 * 7)); exit 3']",
            "",
            ["failed to build", "compiler 42"],
        ),
        (
            "",
            "INIT_CODE=print('loading', 6 * 7); 1 / 0",
            ["ZeroDivisionError", "loading 42"],
        ),
        (
            "",
            "INIT_CODE=print('exiting', 6 * 7); os._exit(3)",
            ["exited with code 3", "exiting 42"],
        ),
        (
            "init_timeout = '5s'",
            "INIT_CODE=print('waiting', 6 * 7); time.sleep(600)",
            ["init_timeout", "waiting 42"],
        ),
        (
            "",
            "AWS_LAMBDA_RUNTIME_API=a",
            ["AWS_LAMBDA_RUNTIME_API", "is reserved"],
        ),
        ("memory = 1", "", ["line 4", "unknown field `memory`"]),
    ];
    for (fields, assignment, [first_text, second_text]) in cases {
        let options = if assignment.is_empty() {
            vec![]
        } else {
            vec!["--env", assignment]
        };
        let output = cluster
            .try_deploy(write_function(&cluster, fields), &options)
            .await;
        output
            .assert_failure(first_text)
            .assert_failure(second_text);
    }
    assert_eq!(
        evaluate_expression(&cluster, "1", "os.environ['VERSION']").await,
        "first"
    );
}

#[tokio::test]
async fn a_redeployment_replaces_the_version_and_sends_only_what_changed() {
    let cluster = Cluster::create_builder()
        .set_host_count(2)
        .start_cluster()
        .await;
    let directory = write_function(
        &cluster,
        "include = ['model.bin']\nenv = { A = 'manifest', B = 'manifest' }",
    );
    let mut model = vec![0; 20 * MAX_OBJECT_BYTES + 1];
    aws_lc_rs::rand::fill(&mut model).unwrap();
    fs::write(directory.join("model.bin"), &model).unwrap();
    fs::write(directory.join("excluded.bin"), "").unwrap();
    let expression = "[__import__('hashlib').sha256(open('model.bin', 'rb').read()).hexdigest(), \
        os.path.exists('excluded.bin'), os.environ['A'], os.environ['B'], os.environ.get('C')]";
    let hash_model =
        |model: &[u8]| hex::encode(aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, model));

    cluster
        .deploy_directory(&directory, &["--env", "B=x=y", "--env", "C="])
        .await;
    assert_eq!(
        evaluate_expression(&cluster, "1", expression).await,
        json!([hash_model(&model), false, "manifest", "x=y", ""])
    );

    model[5 * MAX_OBJECT_BYTES] ^= 1;
    fs::write(directory.join("model.bin"), &model).unwrap();
    let output = cluster.deploy_directory(&directory, &[]).await;
    assert!(output.stderr.contains("Sent 2.00 MiB of"), "{output:?}");
    assert_eq!(
        evaluate_expression(&cluster, "2", expression).await,
        json!([hash_model(&model), false, "manifest", "manifest", null])
    );
}

#[tokio::test]
async fn an_address_and_a_token_are_enough_to_deploy() {
    let cluster = Cluster::start_default().await;
    let directory = write_function(&cluster, "");
    let deploy_with_token = async |api_token: &str| {
        let mut command = create_command();
        command
            .arg("deploy")
            .arg(&directory)
            .args(["--gateway-url", &cluster.get_client().gateway_url]);
        command.env("CLONESAFE_API_TOKEN", api_token);
        run_command(command).await
    };
    deploy_with_token(&"0".repeat(64))
        .await
        .assert_failure("401");
    assert!(list_objects(&cluster).is_empty());
    deploy_with_token(&cluster.get_client().api_token)
        .await
        .assert_success();
    assert!(
        !list_objects(&cluster).is_empty(),
        "the listing finds no object of a deploy"
    );
    assert_eq!(evaluate_expression(&cluster, "1", "6 * 7").await, 42);
}

#[tokio::test]
async fn a_pinned_root_filesystem_is_used_from_a_directory_and_from_an_archive() {
    let cluster = Cluster::start_default().await;
    let root = create_python_root(&cluster).await;
    fs::remove_dir_all(root.join("etc")).unwrap();
    fs::write(root.join("origin"), "archive").unwrap();
    let status = Command::new("tar")
        .current_dir(&root)
        .args(["-cf", "../root.tar", "."])
        .status();
    assert!(status.unwrap().success());
    fs::write(root.join("origin"), "directory").unwrap();

    for (path, origin) in [("../root", "directory"), ("../root.tar", "archive")] {
        cluster
            .deploy_directory(
                write_function(&cluster, &format!("root_filesystem = '{path}'")),
                &[],
            )
            .await;
        let expression = "[open('/origin').read(), os.path.exists('/etc/passwd')]";
        assert_eq!(
            evaluate_expression(&cluster, origin, expression).await,
            json!([origin, false])
        );
    }
}
