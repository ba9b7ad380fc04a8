"""A client that shuts down its sending direction after a complete request gets no response."""

import socket
import time
import urllib.parse

from harness import LocalCluster, run_script


def send_invocation(cluster, is_half_closed):
    url = urllib.parse.urlsplit(cluster.gateway_url)
    head = (
        f"POST /2015-03-31/functions/pay/invocations HTTP/1.1\r\nHost: {url.netloc}\r\nAuthorization: Bearer {cluster.api_token}\r\n"
        "Idempotency-Key: order-17\r\nConnection: close\r\nContent-Length: 2\r\n\r\n"
    )
    with socket.create_connection((url.hostname, url.port), timeout=10) as connection:
        connection.sendall(head.encode() + b"{}")
        if is_half_closed:
            connection.shutdown(socket.SHUT_WR)
        return connection.makefile("rb").readline().strip()


def run_scenario(options):
    with LocalCluster() as cluster:
        cluster.deploy_python("pay", "def handler(event, context):\n    return {}\n")
        status_lines = []
        for _ in range(5):
            status_lines.append(send_invocation(cluster, not options.control))
            time.sleep(0.3)
        commit_count = len(cluster.query_rows("SELECT 1 FROM clonesafe.requests WHERE request_id = 'order-17'"))
    return not all(status_lines), f"{status_lines.count(b'')} of 5 attempts got no response, expected 0; stored commits: {commit_count}"


run_script(run_scenario, __doc__)
