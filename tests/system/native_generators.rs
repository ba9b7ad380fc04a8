//! A restore reseeds the native generators that it can find, without an SDK, a hook or a probe.

use std::collections::BTreeSet;
use std::fs;

use crate::harness::Cluster;

const CLONE_COUNT: usize = 8;
const GENERATOR_COUNT: usize = 49;
pub const SETTINGS: &str = "max_invocations_per_worker = 1\nclone_check.enabled = false";

pub async fn list_repeating_rows(cluster: &Cluster, name: &str) -> BTreeSet<String> {
    let mut rows = cluster.collect_clone_values(name, "{}", CLONE_COUNT).await;
    rows.retain(|_, values| values.len() < CLONE_COUNT);
    rows.into_keys().collect()
}

async fn list_rust_repeats(faults: &[&str], settings: &str) -> BTreeSet<String> {
    let cluster = Cluster::start_with_faults(faults).await;
    (cluster
        .try_deploy_package("native-generators", "rust", settings)
        .await)
        .assert_success();
    list_repeating_rows(&cluster, "rust").await
}

#[tokio::test]
async fn only_rust_generators_with_a_constant_seed_repeat() {
    let expected = ["used/first", "used/later", "unused/first", "unused/later"];
    let expected = BTreeSet::from(expected.map(|row| format!("constant_{row}")));
    let probed_settings = "max_invocations_per_worker = 1\nprobes = [{payload = '{}'}]";
    for settings in [SETTINGS, probed_settings] {
        assert_eq!(
            list_rust_repeats(&[], settings).await,
            expected,
            "{settings}"
        );
    }
}

#[tokio::test]
async fn every_rust_generator_repeats_without_the_search() {
    let repeats = list_rust_repeats(&["keep_native_generators"], SETTINGS).await;
    // An at-fork handler of `rand` 0.8 replaces the key once the buffer is empty, as in `idle_0_8`.
    let first_values = repeats.iter().filter(|row| row.ends_with("/first"));
    assert_eq!(first_values.count(), GENERATOR_COUNT, "{repeats:?}");
}

/// A Runtime API client that never calls `restore/next`, and answers one request.
const C_SOURCE: &str = r#"
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

int main(void) {
    struct sockaddr_in address = {AF_INET, htons(9001), {htonl(INADDR_LOOPBACK)}};
    char head[4096] = "", id[128], body[256];
    int fd = socket(AF_INET, SOCK_STREAM, 0);
#ifdef CONSTANT_SEED
    srand(CONSTANT_SEED), srandom(CONSTANT_SEED), srand48(CONSTANT_SEED);
#else
    srand(time(NULL)), srandom(time(NULL)), srand48(time(NULL));
#endif
    connect(fd, (struct sockaddr *)&address, sizeof address);
    dprintf(fd, "GET /2018-06-01/runtime/invocation/next HTTP/1.1\r\n\r\n");
    read(fd, head, sizeof head - 1);
    sscanf(strstr(head, "Aws-Request-Id: "), "Aws-Request-Id: %127s", id);
    int length = sprintf(body, "{\"rand\": \"%d %d\", \"random\": \"%ld %ld\", \"drand48\": \"%a\"}",
                         rand(), rand(), random(), random(), drand48());
    dprintf(fd, "POST /2018-06-01/runtime/invocation/%s/response HTTP/1.1\r\n"
                "Content-Length: %d\r\n\r\n%s", id, length, body);
    pause();
}
"#;

pub async fn list_c_repeats(cluster: &Cluster, name: &str, compiler: &str) -> BTreeSet<String> {
    let directory = cluster.create_directory(name);
    let manifest = format!(
        "name = '{name}'\nbuild = ['sh', '-c', '{compiler} -o bootstrap main.c']\n\
             command = ['./bootstrap']\n{SETTINGS}"
    );
    fs::write(directory.join("function.toml"), manifest).unwrap();
    fs::write(directory.join("main.c"), C_SOURCE).unwrap();
    cluster.deploy_directory(directory, &[]).await;
    list_repeating_rows(cluster, name).await
}

#[tokio::test]
async fn generators_of_each_c_library_are_distinct() {
    let cluster = Cluster::start_default().await;
    for (name, compiler) in [
        ("glibc", "cc"),
        ("musl", "musl-gcc"),
        ("static", "cc -static"),
        ("glibc-stripped", "cc -static -s"),
        ("musl-stripped", "musl-gcc -static -s"),
    ] {
        assert_eq!(
            list_c_repeats(&cluster, name, compiler).await,
            [].into(),
            "{name}"
        );
    }
}

#[tokio::test]
async fn thread_local_generator_of_a_library_is_distinct() {
    /// Has the symbol and the layout of `fastrand`'s variable.
    const LIBRARY_SOURCE: &str = r#"
static __thread volatile unsigned long words[2] asm("_ZN8fastrand10global_rng3RNG");
void seed_state(unsigned seed) { words[0] = 1, words[1] = seed; }
int draw_value(void) { return (words[1] = words[1] * 6364136223846793005 + 1) >> 33; }"#;
    let cluster = Cluster::start_default().await;
    for compiler in ["cc", "musl-gcc"] {
        fs::write(
            cluster.create_directory(compiler).join("state.c"),
            LIBRARY_SOURCE,
        )
        .unwrap();
        let command = format!(
            "{compiler} -shared -fPIC -o libstate.so state.c && {compiler} -Drand=draw_value \
             -Dsrand=seed_state -Wl,--no-as-needed,-rpath,\\$ORIGIN -L. -lstate"
        );
        let repeats = list_c_repeats(&cluster, compiler, &command).await;
        assert_eq!(repeats, [].into(), "{compiler}");
    }
}

/// Version 2 knows no SnapStart hooks.
#[tokio::test]
async fn python_generators_are_distinct_under_awslambdaric_2() {
    const SOURCE: &str = "import random
generator = random.Random()
def handler(event, context): return {'value': str(generator.random())}";
    let cluster = Cluster::start_default().await;
    let directory = cluster.create_directory("python");
    let manifest = format!(
        "name = 'python'\nruntime = 'python'\n\
         command = ['python3', '-m', 'awslambdaric', 'app.handler']\n{SETTINGS}"
    );
    fs::write(directory.join("function.toml"), manifest).unwrap();
    fs::write(directory.join("app.py"), SOURCE).unwrap();
    fs::write(directory.join("requirements.txt"), "awslambdaric==2.2.1").unwrap();
    cluster.deploy_directory(directory, &[]).await;
    assert_eq!(list_repeating_rows(&cluster, "python").await, [].into());
}

async fn list_data_library_repeats(faults: &[&str], seeding_statement: &str) -> BTreeSet<String> {
    let source = format!(
        "import polars, pyarrow.compute
def handler(event, context):
    sample = polars.Series(range(1000)).sample(8).to_list()
    return {{'polars': str(sample), 'arrow': str(pyarrow.compute.random(2).to_pylist())}}
{seeding_statement}
handler(None, None)"
    );
    let builder = Cluster::create_builder().set_host_count(1);
    let cluster = builder.inject_faults(faults).start_cluster().await;
    let settings = format!("handler_timeout = '25s'\nhook_timeout = '25s'\n{SETTINGS}");
    let directory = cluster.write_python_function("tables", &source, &settings);
    let requirements = "polars==2.2.0\npyarrow==27.0.0";
    fs::write(directory.join("requirements.txt"), requirements).unwrap();
    cluster.deploy_directory(directory, &[]).await;
    list_repeating_rows(&cluster, "tables").await
}

#[tokio::test]
async fn polars_and_arrow_repeat_only_with_a_constant_seed() {
    let repeats = list_data_library_repeats(&[], "").await;
    assert_eq!(repeats, [].into(), "values repeat");
    let repeats = list_data_library_repeats(&[], "polars.set_random_seed(7)").await;
    assert_eq!(repeats, ["polars".to_owned()].into(), "the seed was lost");
}

#[tokio::test]
async fn polars_and_arrow_repeat_without_the_search() {
    let repeats = list_data_library_repeats(&["keep_native_generators"], "").await;
    assert_eq!(repeats.len(), 2, "a value is distinct: {repeats:?}");
}

/// Record 64 has the shape of a generator whose buffer is empty.
#[tokio::test]
async fn table_of_keys_is_not_taken_for_generators() {
    const SOURCE: &str = "import hashlib, os
def create_table(create_padding):
    records = (index.to_bytes(4, 'little') + create_padding(252) + os.urandom(32) for index in range(99))
    return bytearray(b''.join(records))
tables = [create_table(bytes), create_table(os.urandom)]
def compute_digests(): return [hashlib.sha256(table).hexdigest() for table in tables]
expected_digests = compute_digests()
def handler(event, context): return compute_digests() == expected_digests";
    let cluster = Cluster::start_default().await;
    let directory = cluster.write_python_function("keys", SOURCE, SETTINGS);
    cluster.deploy_directory(directory, &[]).await;
    let response = (cluster.get_client()).invoke_until_acknowledged("keys", "request", "{}");
    assert_eq!(response.await.parse_json(), true, "a key has changed");
}
