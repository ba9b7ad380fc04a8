//! Runs the examples of the manual, as its Markdown has them, against real clusters.

mod script;

use std::os::unix::fs::PermissionsExt;
use std::{env, fs};

use futures::future::join_all;

use self::script::Script;
use crate::harness::{
    Cluster, create_shell_command, find_repository_path, run_command, use_template_build_directory,
};

/// The gateway of a cluster that `clonesafe up` starts without options.
const DOCUMENTED_GATEWAY_URL: &str = "http://127.0.0.1:9000";

/// Stands in for `clonesafe`, so that a page's cluster can share the machine with others. The umask
/// is that of a hardened machine, on which a worker must still be able to read its files.
const WRAPPER: &str = concat!(
    "#!/bin/sh\n",
    "if [ \"$1\" = up ]; then umask 077; set -- \"$@\" --port=0 --small-database --spare-slots=4; fi\n",
    "exec setpriv --pdeathsig=TERM -- '",
    env!("CARGO_BIN_EXE_clonesafe"),
    "' \"$@\"\n"
);

/// Runs `pages` in one shell and an empty directory. Without `cluster`, they start their own.
async fn run_pages(pages: &[&str], cluster: Option<&Cluster>) {
    let read_page = |page| fs::read_to_string(find_repository_path(page)).unwrap();
    let mut markdown: String = pages.iter().map(read_page).collect();
    let directory = tempfile::tempdir().unwrap();
    let [program_directory, output_directory, working_directory] =
        ["bin", "output", "work"].map(|name| directory.path().join(name));
    for path in [&program_directory, &output_directory, &working_directory] {
        fs::create_dir(path).unwrap();
    }
    let wrapper_path = program_directory.join("clonesafe");
    fs::write(&wrapper_path, WRAPPER).unwrap();
    fs::set_permissions(&wrapper_path, fs::Permissions::from_mode(0o755)).unwrap();

    let mut command = create_shell_command();
    use_template_build_directory(&mut command);
    if let Some(cluster) = cluster {
        let gateway_url = &cluster.read_cluster_file().gateway_urls[0];
        markdown = markdown.replace(DOCUMENTED_GATEWAY_URL, gateway_url);
        command.env("CLONESAFE_CLUSTER", cluster.find_cluster_file());
    }
    let script = Script::from_markdown(&markdown);
    assert!(!script.text.contains(DOCUMENTED_GATEWAY_URL), "{pages:?}");
    assert!(!script.transcripts.is_empty(), "{pages:?} show no output");
    // The Python tools have boto3 and the AWS CLI.
    let search_path = [program_directory, find_repository_path(".tools/python/bin")];
    let inherited_path = env::var_os("PATH").unwrap();
    let search_path = search_path
        .into_iter()
        .chain(env::split_paths(&inherited_path));
    command.arg(&script.text).current_dir(working_directory);
    command.env("PATH", env::join_paths(search_path).unwrap());
    command.env("OUTPUT_DIRECTORY", &output_directory);
    command.env("XDG_DATA_HOME", directory.path());
    command.envs([
        ("AWS_EC2_METADATA_DISABLED", "true"),
        ("AWS_CONFIG_FILE", "/dev/null"),
        ("AWS_SHARED_CREDENTIALS_FILE", "/dev/null"),
    ]);
    let output = run_command(command).await;
    assert_eq!(output.exit_code, Some(0), "{pages:?}: {output:?}");

    for (index, transcript) in script.transcripts.iter().enumerate() {
        let output = fs::read_to_string(output_directory.join(index.to_string())).unwrap();
        if let Some(line) = transcript.find_missing_line(&output) {
            let command = &transcript.command;
            panic!("{pages:?}: expected `{command}` to print\n{line}\nbut it printed\n{output}");
        }
    }
}

#[tokio::test]
async fn readme_and_backup_examples_run() {
    run_pages(&["README.md", "docs/operating/backup.md"], None).await;
}

#[tokio::test]
async fn cell_examples_run() {
    run_pages(&["docs/operating/cells.md"], None).await;
}

#[tokio::test]
async fn function_examples_run() {
    let cluster = Cluster::start_default().await;
    let pages: [&[&str]; _] = [
        &[
            "docs/functions/tutorial.md",
            "docs/functions/aws-clients.md",
        ],
        &["docs/functions/snapstart.md"],
        &["docs/functions/http-routes.md"],
        &["docs/functions/messages.md"],
        &["docs/functions/python-sdk.md"],
        &["docs/functions/rust-sdk.md"],
        &["docs/functions/java-sdk.md"],
        &["docs/functions/node-sdk.md"],
    ];
    join_all(pages.iter().map(|pages| run_pages(pages, Some(&cluster)))).await;
}
