"""The unsent bytes of a connection that the worker has closed are delivered after a revocation or the end of the lease.

The control leaves the connection open, and the host then resets it and drops the same bytes.
"""

import fcntl
import signal
import socket
import struct
import termios
import time

from harness import LocalCluster, SetupError, is_acknowledgement, run_script, signal_processes

UPLOAD_BYTES = 500_000
SOURCE = f"""import socket
open_sockets = []
def handler(event, context):
    if not context.is_probe:
        connection = socket.create_connection(("bank.test", 7000))
        connection.sendall(b"x" * {UPLOAD_BYTES})
        connection.close() if event["close"] else open_sockets.append(connection)
    return {{}}
"""


def count_received_bytes(connection):
    return struct.unpack("i", fcntl.ioctl(connection, termios.FIONREAD, bytes(4)))[0]


def read_to_end(connection):
    byte_count = 0
    connection.settimeout(40)
    try:
        while data := connection.recv(65536):
            byte_count += len(data)
    except ConnectionResetError:
        return byte_count, "a reset"
    return byte_count, "an orderly end"


def run_scenario(options):
    with socket.create_server(("127.0.0.1", 0)) as listener, LocalCluster() as cluster:
        listener.settimeout(10)
        tables = f'[[outbound]]\ndestination = "bank.test:7000"\nconnect_to = "localhost:{listener.getsockname()[1]}"'
        cluster.deploy_python("payouts", SOURCE, tables=tables)
        response = cluster.invoke_function("payouts", "batch-1", {"close": not options.control})
        if not is_acknowledgement(response):
            raise SetupError(f"the invocation failed: {response}")
        connection, _ = listener.accept()
        time.sleep(1)
        if options.variant == "revoke":
            print(cluster.run_client("revoke", "payouts", "1").strip())
            time.sleep(5)
        else:
            signal_processes([cluster.get_pid("lease-0")], signal.SIGSTOP)
            time.sleep(15)
        status = cluster.invoke_function("payouts", "batch-2", {"close": True}).status
        if status == 200:
            raise SetupError("the function still serves requests")
        earlier_count = count_received_bytes(connection)
        if earlier_count == UPLOAD_BYTES:
            raise SetupError("the destination's buffer holds the whole upload")
        total_count, ending = read_to_end(connection)
        summary = (
            f"with new requests answered {status}, the destination had {earlier_count} of {UPLOAD_BYTES} bytes; it then received "
            f"{total_count - earlier_count} more and {ending}, expected 0 more and a reset"
        )
        return total_count > earlier_count, summary


if __name__ == "__main__":
    run_script(run_scenario, __doc__, ["revoke", "lease"])
