#!/usr/bin/env python3
"""A gateway replaces its valid TLS certificate with an expired one, and every new connection then fails.

The control installs a valid certificate.
"""

import socket
import ssl
import subprocess
import time

import harness


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def issue_certificate(directory, day_count):
    arguments = ["-CA", "ca.pem", "-CAkey", "ca.key", "-extfile", "extensions", "-days", day_count]
    harness.run_command("openssl", "x509", "-req", "-in", "request.pem", "-out", "new.pem", *arguments, cwd=directory)
    (directory / "new.pem").rename(directory / "chain.pem")


def complete_handshake(directory, port):
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    with context.wrap_socket(socket.create_connection(("127.0.0.1", port), 5), server_hostname="localhost"):
        return True


def run_scenario(cluster, is_control, _variant):
    directory, port = cluster.directory, find_free_port()
    (directory / "extensions").write_text("subjectAltName=DNS:localhost\n")
    for arguments in ["-x509 -keyout ca.key -out ca.pem -subj /CN=ca", "-keyout key.pem -out request.pem -subj /CN=gateway"]:
        harness.run_command("openssl", "req", "-newkey", "rsa:2048", "-nodes", *arguments.split(), cwd=directory)
    issue_certificate(directory, 30)
    command = [harness.BINARY, "gateway", f"--listen=127.0.0.1:{port}", "--secrets-dir=data/secrets", "--store-dir=data/store"]
    command += [f"--store-listen=127.0.0.1:{find_free_port()}", f"--join-listen=127.0.0.1:{find_free_port()}"]
    command += ["--tls-certificate-file=chain.pem", "--tls-key-file=key.pem"]
    environment = dict(cluster.environment, CLONESAFE_DATABASE_URL=cluster.database_url)
    gateway = subprocess.Popen(command, cwd=directory, env=environment, stderr=subprocess.DEVNULL)
    try:
        harness.wait_until(lambda: complete_handshake(directory, port), "the first handshake")
        issue_certificate(directory, 60 if is_control else -1)
        time.sleep(3)
        try:
            complete_handshake(directory, port)
        except ssl.SSLCertVerificationError as error:
            return True, f"the gateway serves the new certificate: {error.verify_message}"
        return False, "the gateway serves a valid certificate"
    finally:
        gateway.kill()
        gateway.wait()


harness.run_script(run_scenario, __doc__)
