"""What the servers that an example starts have in common."""
import socket
import time

# The exit code of a server that AddressSanitizer has stopped.
REPORTED = 77
SANITIZER_OPTIONS = (f"exitcode={REPORTED}:detect_leaks=0:symbolize=0:print_legend=0:quarantine_size_mb=16:"
                     "allocator_may_return_null=1:hard_rss_limit_mb=4000")
TIMEOUT_S = 30


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def wait_for(port, process, address="127.0.0.1"):
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline and process.poll() is None:
        try:
            return socket.create_connection((address, port)).close()
        except ConnectionError:
            time.sleep(0.005)
    raise RuntimeError(f"{process.args[0]} did not start to listen")
