//! A worker has the files, names and calls that programs expect of an ordinary Linux system.

use serde_json::json;

use crate::harness::Cluster;
use crate::introspecting_libraries::invoke_with_requirements;

#[tokio::test]
async fn hostname_shell_libraries_and_copies_work_without_a_preloaded_library() {
    const SOURCE: &str = "import ctypes.util, os, shutil, socket, subprocess
def resolve_names():
    hostname = socket.gethostname()
    address = socket.getaddrinfo(hostname, 80)[0][4][0]
    return [address, socket.gethostbyaddr(address)[0] == hostname, socket.gethostbyname('localhost')]
first_names, first_hostname = resolve_names(), socket.gethostname()
def get_errno(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return error.errno
def handler(event, context):
    return {
        'names': [first_names, resolve_names()],
        'resolves_first_hostname': get_errno(socket.gethostbyname, first_hostname) is None,
        'shell': subprocess.check_output('echo $((6 * 7))', shell=True, text=True),
        'libraries': [ctypes.util.find_library(name) for name in ('m', 'absent')],
        'copy': shutil.copy2(__file__, '/tmp/copy'),
        'attribute_errno': get_errno(os.setxattr, '/tmp', 'user.name', b'value'),
        'is_preloaded': os.path.exists('/etc/ld.so.preload'),
    }";
    let names = json!(["127.0.1.1", true, "127.0.0.1"]);
    let expected = json!({
        "names": [names, names],
        "resolves_first_hostname": false,
        "shell": "42\n",
        "libraries": ["libm.so.6", null],
        "copy": "/tmp/copy",
        "attribute_errno": nix::libc::EOPNOTSUPP,
        "is_preloaded": false,
    });
    assert_eq!(invoke_with_requirements(SOURCE, "").await, expected);
}

#[tokio::test]
async fn device_paths_name_the_descriptors_of_the_calling_process() {
    const SOURCE: &str = "import os, subprocess, tempfile
log_file = open('/dev/stdout', 'a')
def read_descriptor(fd):
    try:
        return open(f'/dev/fd/{fd}').read()
    except OSError as error:
        return error.errno
def handler(event, context):
    script = 'read line < /dev/stdin; echo $line > /dev/stdout; echo error > /dev/stderr'
    child = subprocess.run(script, shell=True, input='input', capture_output=True, text=True)
    with tempfile.TemporaryFile(buffering=0) as file:
        file.write(b'content')
        at_end = read_descriptor(file.fileno())
        file.seek(0)
        at_start = read_descriptor(file.fileno())
    is_log = os.path.sameopenfile(log_file.fileno(), 1)
    return [is_log, child.stdout, child.stderr, at_end, at_start, read_descriptor(999)]";
    let (unsupported, closed) = (nix::libc::EOPNOTSUPP, nix::libc::EBADF);
    let expected = json!([true, "input\n", "error\n", unsupported, "content", closed]);
    assert_eq!(invoke_with_requirements(SOURCE, "").await, expected);
}

/// Intel's runtime is a build of LLVM's.
#[tokio::test]
async fn llvm_openmp_runs_in_a_worker_without_the_cpu_mask_of_initialization() {
    const SOURCE: &str = "import ctypes, os
library = ctypes.CDLL('./libiomp5.so')
def count_threads():
    calls = []
    library.GOMP_parallel(ctypes.CFUNCTYPE(None, ctypes.c_void_p)(calls.append), None, 2, 0)
    return len(calls)
count_threads()
def handler(event, context):
    return [count_threads(), os.sched_getaffinity(0) == os.sched_getaffinity(1)]";
    const SETTINGS: &str = "handler_timeout = '25s'
        clone_check.enabled = false
        build = ['sh', '-ec', '''python3 -m pip download --quiet --no-deps --dest wheel intel-openmp==2024.2.1
            python3 -m zipfile --extract wheel/*.whl wheel; mv wheel/*/data/lib/libiomp5.so .; rm -r wheel''']";
    let cluster = Cluster::start_default().await;
    let directory = cluster.write_python_function("openmp", SOURCE, SETTINGS);
    cluster.deploy_directory(directory, &[]).await;
    let response = (cluster.get_client()).invoke_until_acknowledged("openmp", "request", "{}");
    assert_eq!(response.await.parse_json(), json!([2, true]));
}
