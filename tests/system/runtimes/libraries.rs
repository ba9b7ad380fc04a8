//! Generators of libraries and of the runtimes' own caches, in a branch that no probe reaches.

use super::try_deploy_files;
use crate::harness::{Cluster, CommandOutput, find_repository_path};

const CLONE_COUNT: usize = 4;
const SETTINGS: &str = "max_invocations_per_worker = 1\nclone_check.enabled = false";

async fn assert_rows_are_distinct(cluster: &Cluster, row_count: usize) {
    let mut rows = (cluster.collect_clone_values("inline", "{}", CLONE_COUNT)).await;
    assert_eq!(rows.len(), row_count, "{rows:?}");
    rows.retain(|name, values| {
        values.len()
            != if name.starts_with("seeded") {
                1
            } else {
                CLONE_COUNT
            }
    });
    assert!(rows.is_empty(), "{rows:?}");
}

#[tokio::test]
async fn node_libraries_are_distinct_also_in_a_preload() {
    let package = r#"{"dependencies": {"bson-objectid": "2.0.4", "jsbn": "1.1.0", "jsrsasign": "11.1.5",
        "nuid": "2.0.0", "seedrandom": "3.0.5", "sjcl": "1.0.8"}}"#;
    let preload = "const { random } = Math;
    const generateBytes = ({ SecureRandom }) => {
        const bytes = new Array(16);
        new SecureRandom().nextBytes(bytes);
        return bytes;
    };
    const generators = {
        random,
        object_url: () => URL.createObjectURL(new Blob([])),
        object_id: () => require('bson-objectid')().toHexString().slice(8, 14),
        jsbn: () => generateBytes(require('jsbn')),
        jsrsasign: () => generateBytes(require('jsrsasign')),
        nuid: () => require('nuid').nuid.next(),
        seedrandom: require('seedrandom')(),
        seedrandom_time: require('seedrandom')(Date.now()),
        seeded: require('seedrandom')(1),
        seeded_state: require('seedrandom')(null, { state: require('seedrandom')(2, { state: true }).state() }),
        sjcl: () => require('sjcl').random.randomWords(4, 10),
    };
    exports.generateValues = () =>
        Object.fromEntries(Object.entries(generators).map(([name, generate]) => [name, `${generate()}`]));
    exports.transferred = require('crypto').getRandomValues(new Uint8Array(256));
    structuredClone(exports.transferred, { transfer: [exports.transferred.buffer] });
    exports.generateValues();";
    let source = "exports.handler = async () => require('./preload.js').generateValues();";
    let settings = format!(
        "runtime = 'node'\nhandler = 'index.handler'\nenv.NODE_OPTIONS = '-r ./preload.js'\n{SETTINGS}"
    );
    let files = [
        ("package.json", package),
        ("preload.js", preload),
        ("index.js", source),
    ];
    let cluster = Cluster::start_default().await;
    (try_deploy_files(&cluster, &settings, &files).await).assert_success();
    assert_rows_are_distinct(&cluster, 11).await;
}

#[tokio::test]
async fn node_pool_is_refused_behind_another_view() {
    let cluster = Cluster::start_default().await;
    for expression in [
        "crypto.randomBytes(4096).subarray(16)",
        "new BigUint64Array(crypto.randomBytes(4096).buffer)",
        "crypto.randomFillSync(new ArrayBuffer(4096))",
    ] {
        let source = format!(
            "const crypto = require('crypto'), pool = {expression}; exports.handler = async () => !pool;"
        );
        let settings = "runtime = 'node'\nhandler = 'index.handler'";
        (try_deploy_files(&cluster, settings, &[("index.js", &source)]).await)
            .assert_failure("initialization keeps 4096 random bytes");
    }
}

#[tokio::test]
async fn java_pid_hash_codes_and_libraries_are_distinct() {
    let source = r#"import java.security.SecureRandom;
    import java.util.*;
    import org.bouncycastle.crypto.*;
    import org.bouncycastle.crypto.prng.*;
    public class Main {
        final ProcessHandle process = ProcessHandle.current();
        final SecureRandom x931 = new X931SecureRandomBuilder()
            .build(new org.bouncycastle.crypto.engines.AESEngine(), new org.bouncycastle.crypto.params.KeyParameter(new byte[16]), false);
        public Main() {
            handleRequest();
            if (System.getenv("USES_OBJECT_ID") != null) new org.bson.types.ObjectId();
        }
        public Map<String, String> handleRequest() {
            return Map.of("pid", "" + process.pid(), "hash", "" + new Object().hashCode(), "x931", "" + x931.nextLong());
        }
    }"#;
    // This version of the library has unknown fields.
    let object_id = "package org.bson.types; public class ObjectId { static final long TIME = System.nanoTime(); }";
    let files = [("Main.java", source), ("ObjectId.java", object_id)];
    let settings = format!(
        "runtime = 'java'\nhandler = 'Main'\ninclude = ['*.java', '/usr/share/java/bcprov.jar']\n{SETTINGS}"
    );
    let cluster = Cluster::create_builder()
        .set_host_count(1)
        .start_cluster()
        .await;
    (try_deploy_files(&cluster, &settings, &files).await).assert_success();
    assert_rows_are_distinct(&cluster, 3).await;
    let settings = format!("{settings}\nenv.USES_OBJECT_ID = '1'");
    (try_deploy_files(&cluster, &settings, &files).await)
        .assert_failure("has used org.bson.types.ObjectId");
}

/// Deploys a program whose responses have the value of `expression`. `library` is the source of `module_path`.
async fn try_deploy_go_program(
    cluster: &Cluster,
    [module_path, library]: [&str; 2],
    [statement, expression]: [&str; 2],
) -> CommandOutput {
    let compiler = find_repository_path(".tools/go/bin/go");
    let settings = format!(
        "build = ['env', 'CGO_ENABLED=0', {compiler:?}, 'build', '-buildvcs=false', '-ldflags=-s -w', '-o', 'program', './main']
        command = ['./program']\n{SETTINGS}"
    );
    let source = format!(
        r#"package main
        import ("fmt"; "net/http"; "os"; "strings"; library "{module_path}")
        func main() {{
            {statement}
            url := "http://" + os.Getenv("AWS_LAMBDA_RUNTIME_API") + "/2018-06-01/runtime/invocation/"
            for {{
                request, _ := http.Get(url + "next")
                body := strings.NewReader(fmt.Sprintf(`{{"value": "%v"}}`, {expression}))
                http.Post(url + request.Header.Get("Lambda-Runtime-Aws-Request-Id") + "/response", "", body)
            }}
        }}"#
    );
    let module = format!("module {module_path}\ngo 1.22");
    let files = [
        ("main/main.go", &*source),
        ("library.go", library),
        ("go.mod", &module),
    ];
    try_deploy_files(cluster, &settings, &files).await
}

/// The module has only the name by which the library is recognized.
#[tokio::test]
async fn go_id_library_is_refused() {
    let cluster = Cluster::start_default().await;
    let library = "package xid\nvar count int\nfunc NewWithTime() int { count++; return count }";
    let code = ["", "library.NewWithTime()"];
    (try_deploy_go_program(&cluster, ["github.com/rs/xid", library], code).await)
        .assert_failure("can call `rs/xid.NewWithTime`");
}

/// The module has only the names and the layout by which the library is recognized.
#[tokio::test]
async fn go_uuid_node_is_reseeded_or_else_refused() {
    let library = r#"package uuid
    import ("crypto/rand"; "sync"; "time")
    type Gen struct {
        onces [2]sync.Once
        mutex sync.Mutex
        reader any
        functions [2]func()
        lastTime uint64
        state [8]byte
    }
    func defaultHWAddrFunc() {}
    func NewGen() *Gen { return &Gen{functions: [2]func(){nil, defaultHWAddrFunc}} }
    var DefaultGenerator any = NewGen()
    var Others = map[int]*Gen{0: NewGen()}
    func (generator *Gen) NewV1() [8]byte {
        generator.onces[0].Do(func() { rand.Read(generator.state[:]); generator.state[2] |= 1 })
        generator.lastTime = 122192928000000000 + uint64(time.Now().UnixNano() / 100)
        return generator.state
    }"#;
    let cluster = Cluster::start_default().await;
    let module = ["github.com/gofrs/uuid/v5", library];
    let call = "library.DefaultGenerator.(*library.Gen).NewV1()";
    (try_deploy_go_program(&cluster, module, [call; 2]).await).assert_success();
    assert_rows_are_distinct(&cluster, 1).await;
    (try_deploy_go_program(&cluster, module, ["library.Others[0].NewV1()"; 2]).await)
        .assert_failure("a `Gen` of gofrs/uuid");
}

/// The module has only the names and the variable by which the library is recognized.
#[tokio::test]
async fn go_uuid_node_variable_is_reseeded_unless_constant() {
    let library = r#"package uuid
    import "crypto/rand"
    var node [6]byte
    //go:noinline
    func setNodeInterface() { rand.Read(node[:]) }
    func SetConstantNode() { node[0] = 1 }
    func GetNode() [6]byte {
        if node == [6]byte{} { setNodeInterface() }
        return node
    }"#;
    let module = ["github.com/google/uuid", library];
    let call = "library.GetNode()";
    for (statement, expected_count) in [(call, CLONE_COUNT), ("library.SetConstantNode()", 1)] {
        // `collect_clone_values` reuses its request IDs, so one cluster would replay the responses.
        let cluster = Cluster::start_default().await;
        (try_deploy_go_program(&cluster, module, [statement, call]).await).assert_success();
        let rows = (cluster.collect_clone_values("inline", "{}", CLONE_COUNT)).await;
        assert_eq!(rows["value"].len(), expected_count, "{rows:?}");
    }
}

/// The function by which the library is recognized refers to two variables.
#[tokio::test]
async fn go_uuid_node_at_unknown_address_is_refused_only_if_linked() {
    let library = r#"package uuid
    import "crypto/rand"
    var nodes, otherNodes [6]byte
    //go:noinline
    func setNodeInterface() { rand.Read(nodes[:]); rand.Read(otherNodes[:]) }
    func NewUUID() [6]byte { setNodeInterface(); return nodes }
    func NewRandom() (id [16]byte) { rand.Read(id[:]); return }"#;
    let cluster = Cluster::start_default().await;
    let module = ["github.com/google/uuid", library];
    (try_deploy_go_program(&cluster, module, ["library.NewRandom()"; 2]).await).assert_success();
    (try_deploy_go_program(&cluster, module, ["library.NewUUID()"; 2]).await)
        .assert_failure("google/uuid whose node ID has an unknown address");
}

/// The module has only the names and the layout by which version 1.2.0 is recognized.
#[tokio::test]
async fn go_uuid_node_of_satori_is_reseeded() {
    let library = r#"package uuid
    import ("crypto/rand"; "sync"; "time")
    type generator struct {
        once sync.Once
        mutex sync.Mutex
        lastTime uint64
        state [8]byte
    }
    var Default interface { NewV1() [8]byte } = &generator{}
    func (instance *generator) NewV1() [8]byte {
        instance.once.Do(func() { rand.Read(instance.state[:]) })
        instance.lastTime = 122192928000000000 + uint64(time.Now().UnixNano() / 100)
        return instance.state
    }"#;
    let cluster = Cluster::start_default().await;
    let module = ["github.com/satori/go.uuid", library];
    (try_deploy_go_program(&cluster, module, ["library.Default.NewV1()"; 2]).await)
        .assert_success();
    assert_rows_are_distinct(&cluster, 1).await;
}

/// The module has only the names, the layout and the limits by which the library is recognized.
#[tokio::test]
async fn go_nuid_is_reseeded_or_else_refused() {
    let library = r#"package nuid
    import ("crypto/rand"; "fmt")
    type NUID struct { prefix []byte; sequence, increment int64 }
    func createGenerator() *NUID {
        var bytes [6]byte
        rand.Read(bytes[:])
        prefix := make([]byte, 12)
        copy(prefix, fmt.Sprintf("%x", bytes))
        return &NUID{prefix, 1 << 50, 100}
    }
    var Generators = map[int]*NUID{0: createGenerator(), 1: createGenerator()}
    func (generator *NUID) Next() string {
        if generator.sequence += generator.increment; generator.sequence >= 839299365868340224 {
            *generator = *createGenerator()
        }
        return fmt.Sprintf("%s%d", generator.prefix, generator.sequence)
    }"#;
    let cluster = Cluster::start_default().await;
    let path = "github.com/nats-io/nuid";
    let code = ["library.Generators[1].Next()"; 2];
    (try_deploy_go_program(&cluster, [path, library], code).await).assert_success();
    assert_rows_are_distinct(&cluster, 1).await;
    let library = library.replace("[]byte, 12", "[]byte, 16");
    (try_deploy_go_program(&cluster, [path, &library], code).await)
        .assert_failure("nats-io/nuid whose generator has an unknown layout");
}

/// The module has only the name and the variables by which the library is recognized.
#[tokio::test]
async fn go_object_id_of_mgo_is_reseeded_or_else_refused() {
    let library = r#"package bson
    import ("os"; "sync/atomic")
    var counter uint32
    var machine = make([]byte, 3)
    var pid = os.Getpid()
    //go:noinline
    func NewObjectId() [3]int {
        machineId := int(machine[0]) << 16 | int(machine[1]) << 8 | int(machine[2])
        return [3]int{machineId, pid, int(atomic.AddUint32(&counter, 1))}
    }"#;
    let cluster = Cluster::start_default().await;
    let path = "gopkg.in/mgo.v2/bson";
    // The response has one row for each field.
    let statement = r#"formatFields := func(id [3]int) string {
        return fmt.Sprintf(`%d", "pid": "%d", "counter": "%d`, id[0], id[1], id[2])
    }"#;
    let code = [statement, "formatFields(library.NewObjectId())"];
    (try_deploy_go_program(&cluster, [path, library], code).await).assert_success();
    let rows = (cluster.collect_clone_values("inline", "{}", CLONE_COUNT)).await;
    // Two random values of 16 or 24 bits can be equal.
    for field in ["value", "pid", "counter"] {
        assert!(rows[field].len() >= CLONE_COUNT - 1, "{rows:?}");
    }
    let library = library.replace("[]byte, 3", "[]byte, 4");
    (try_deploy_go_program(&cluster, [path, &library], code).await)
        .assert_failure("a build of mgo whose state has an unknown address");
}

/// Each class has only the fields by which a version of the library is recognized.
#[tokio::test]
async fn java_object_ids_are_distinct_also_from_compiled_code() {
    let source = r#"import java.util.Map;
    import org.bson.types.ObjectId;
    public class Main {
        public Main() {
            for (int index = 0; index < 100_000; index++) handleRequest();
        }
        public Map<String, String> handleRequest() {
            return Map.of("node", "" + ObjectId.getNodeId(), "counter", "" + ObjectId.getCounter());
        }
    }"#;
    let settings = format!("runtime = 'java'\nhandler = 'Main'\n{SETTINGS}");
    for (fields, node_id) in [
        (
            "int RANDOM_VALUE1 = (int) TIME & 0xffffff; static final short RANDOM_VALUE2 = (short) TIME",
            "(long) RANDOM_VALUE1 << 16 ^ RANDOM_VALUE2",
        ),
        ("long RANDOM_VALUE = TIME << 24", "RANDOM_VALUE"),
    ] {
        let object_id = format!(
            "package org.bson.types;
            import java.util.concurrent.atomic.AtomicInteger;
            public class ObjectId {{
                static final long TIME = System.nanoTime();
                static final {fields};
                static final AtomicInteger NEXT_COUNTER = new AtomicInteger();
                public static long getNodeId() {{ return {node_id}; }}
                public static long getCounter() {{ return NEXT_COUNTER.get(); }}
            }}"
        );
        let cluster = Cluster::create_builder().set_host_count(1);
        let cluster = cluster.start_cluster().await;
        let files = [("Main.java", source), ("ObjectId.java", &object_id)];
        (try_deploy_files(&cluster, &settings, &files).await).assert_success();
        assert_rows_are_distinct(&cluster, 2).await;
    }
}

#[tokio::test]
async fn unexported_runtime_and_deleted_go_library_are_refused() {
    let cluster = Cluster::start_default().await;
    let settings = "runtime = 'python'\nhandler = 'app.handler'\nbuild = ['cc', '-shared', '-o', 'plugin.so', 'plugin.c']";
    for (definition, statement, expected) in [
        (
            "static void lua_newstate(void) {}",
            "",
            "contains the Lua runtime",
        ),
        (
            r#"_Alignas(16) char info[32] = "\377 Go buildinf:\10";"#,
            "os.remove(path)",
            "contains the Go runtime",
        ),
    ] {
        let source = format!(
            "import ctypes, os, shutil\nctypes.CDLL(path := shutil.copy('plugin.so', '/tmp'))\n{statement}\nhandler = print"
        );
        let files = [("app.py", &*source), ("plugin.c", definition)];
        (try_deploy_files(&cluster, settings, &files).await).assert_failure(expected);
    }
}
