"""A zeroed range in a SeaweedFS volume, which includes an object's record header, makes every deploy that reuses that chunk fail, instead of repairing it.

The control replaces the object with wrong content through the S3 API. Needs `.tools/weed`, or WEED_BINARY.
"""

import contextlib
import os
import pathlib
import socket
import subprocess
import tempfile
import urllib.request

from harness import LocalCluster, SetupError, run_script, wait_until

WEED_BINARY = os.path.abspath(os.environ.get("WEED_BINARY", ".tools/weed"))
PORT_OPTIONS = [f"{role}.port{suffix}" for role in ("s3", "master", "volume", "filer") for suffix in ("", ".grpc")]
SOURCE = "def handler(event, context):\n    return {}\n"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def send_request(method, url, body=None):
    return OPENER.open(urllib.request.Request(url, body, {"Content-Type": "application/octet-stream"}, method=method), timeout=10).read()


def reserve_port():
    """Returns a bound socket that does not listen. The kernel assigns its port to no other socket, but the server can bind it."""
    reservation = socket.socket()
    reservation.bind(("127.0.0.1", 0))
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return reservation


@contextlib.contextmanager
def start_server(directory):
    reservations = [reserve_port() for _ in PORT_OPTIONS]
    ports = [reservation.getsockname()[1] for reservation in reservations]
    arguments = [
        WEED_BINARY,
        "server",
        "-dir=.",
        "-ip=127.0.0.1",
        "-s3",
        "-master.telemetry=false",
        "-s3.port.iceberg=0",
        "-s3.iam=false",
        "-master.volumeSizeLimitMB=256",
        "-volume.max=64",
        "-volume.minFreeSpace=0",
        "-filer.localSocket=filer.sock",
        "-s3.localSocket=s3.sock",
        *(f"-{option}={port}" for option, port in zip(PORT_OPTIONS, ports, strict=False)),
    ]
    process = subprocess.Popen(arguments, cwd=directory, env={"TMPDIR": directory}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        url = f"http://127.0.0.1:{ports[0]}/images"
        wait_until(lambda: send_request("PUT", url) is not None, "the bucket", 40)
        wait_until(lambda: send_request("PUT", f"{url}/probe", bytes(4096)) is not None, "a write", 40)
        yield url
    finally:
        process.kill()
        process.wait()


def zero_record_header(directory, content):
    for path in pathlib.Path(directory).glob("*.dat"):
        if (offset := path.read_bytes().find(content[1000:1064])) >= 0:
            with open(path, "r+b") as file:
                file.seek(offset - 1020)
                return file.write(bytes(4096))
    raise SetupError("no volume file has the object")


def run_scenario(options):
    with tempfile.TemporaryDirectory() as directory, start_server(directory) as url:
        credentials_path = pathlib.Path(directory, "credentials.toml")
        credentials_path.write_text('access_key_id = "key"\nsecret_access_key = "secret"\n')
        with LocalCluster("--store-s3-url", url, "--store-s3-credentials", credentials_path) as cluster:
            cluster.deploy_python("pay", SOURCE)
            listing = send_request("GET", f"{url}?prefix=objects/").decode()
            object_url = f"{url}/{listing.split('<Key>')[3].split('<')[0]}"
            content = send_request("GET", object_url)
            if options.control:
                send_request("PUT", object_url, bytes(len(content)))
            else:
                zero_record_header(directory, content)
                try:
                    print(f"a direct read has {len(send_request('GET', object_url))} bytes")
                except Exception as error:
                    print(f"a direct read fails with {error!r}")
            try:
                cluster.deploy_python("pay", SOURCE)
            except SetupError as error:
                return True, f"the next deploy failed, expected a repair: {' '.join(str(error).split())[-300:]}"
    return False, "the next deploy succeeded"


run_script(run_scenario, __doc__)
