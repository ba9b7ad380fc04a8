//! `deploy` refuses a runtime whose generators a restore cannot reseed, unless the function does.

use std::fs;

use crate::harness::{Cluster, CommandOutput};

/// A Runtime API client that calls `srand` after the restore.
const PERL_SOURCE: &str = r#"
socket(my $host, 2, 1, 0) or die;
connect($host, pack("Sna4x8", 2, 9001, "\x7f\0\0\1")) or die;
sub call_host {
    my ($method, $path, $body) = @_;
    my $length = length $body;
    syswrite $host, "$method /2018-06-01/runtime/$path HTTP/1.1\r\nContent-Length: $length\r\n\r\n$body";
    my $head = do { local $/ = "\r\n\r\n"; <$host> };
    read $host, my $payload, ($head =~ /content-length: (\d+)/i)[0];
    return ($head =~ /Aws-Request-Id: (\S+)/i)[0];
}
rand;
call_host("GET", "restore/next", "");
srand;
while (my $id = call_host("GET", "invocation/next", "")) {
    call_host("POST", "invocation/$id/response", '{"value": "' . rand() . '"}');
}
"#;

async fn try_deploy_perl(cluster: &Cluster, name: &str, settings: &str) -> CommandOutput {
    let directory = cluster.create_directory(name);
    let manifest = format!(
        "name = '{name}'\ncommand = ['perl', 'app.pl']\ninclude = ['app.pl']\n\
         max_invocations_per_worker = 1\nclone_check.enabled = false\n{settings}"
    );
    fs::write(directory.join("function.toml"), manifest).unwrap();
    fs::write(directory.join("app.pl"), PERL_SOURCE).unwrap();
    cluster.try_deploy(directory, &[]).await
}

#[tokio::test]
async fn interpreter_is_refused_unless_the_function_reseeds_itself() {
    let cluster = Cluster::start_default().await;
    (try_deploy_perl(&cluster, "refused", "").await)
        .assert_failure("contains the Perl runtime")
        .assert_failure("reseeds_itself = true");
    (try_deploy_perl(&cluster, "stated", "reseeds_itself = true").await).assert_success();
    let values = cluster.collect_clone_values("stated", "{}", 4).await;
    assert_eq!(values["value"].len(), 4);
}

/// Each library has only the mark by which its runtime is recognized, so no toolchain is needed.
#[tokio::test]
async fn runtime_is_refused_in_a_library_of_any_name_and_directory() {
    let cluster = Cluster::start_default().await;
    let source =
        "import ctypes, shutil\nctypes.CDLL(shutil.copy('plugin.so', '/tmp'))\nhandler = print";
    for (name, definition) in [
        (
            "Go",
            r#"__attribute__((section(".go.buildinfo"))) int build_info = 1;"#,
        ),
        ("Java", "void JVM_CurrentThread(void) {}"),
        ("JavaScript", "void napi_create_object(void) {}"),
    ] {
        let settings = "build = ['cc', '-shared', '-s', '-o', 'plugin.so', 'plugin.c']\nclone_check.enabled = false";
        let directory = cluster.write_python_function(name, source, settings);
        fs::write(directory.join("plugin.c"), definition).unwrap();
        (cluster.try_deploy(directory, &[]).await)
            .assert_failure(&format!("/tmp/plugin.so contains the {name} runtime"));
    }
}
