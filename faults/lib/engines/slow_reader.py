"""A client of serve that reads a large answer slowly."""

import socket
import subprocess
import time

from rig import BIN, FW, local, need, page, pair, spawn, within

SIZE = 8_000_000


def gets_all(control_rate, slow_rate, slow_s):
    """Rates are bytes a second."""
    with open("Big.java", "w") as out:
        out.write(
            'public class Big { public static String handle(String size) { return "x".repeat(Integer.parseInt(size)); } }'
        )
    need(subprocess.call([BIN + "javac", "--release", "17", "-d", "guest", "Big.java"]) == 0, "javac failed")
    spawn([FW, "serve", "--listen", local(0), "-cp", "guest", "Big"], "serve.log")
    need(within(30, lambda: page(local(0), "/ready")), "serve did not start")

    def read(rate):
        """Reads at this rate for a while, and then at full speed. Returns the body's length."""
        with socket.create_connection(pair(local(0)), 20) as server:
            server.sendall(b"POST /handle HTTP/1.1\r\nConnection: close\r\nContent-Length: 7\r\n\r\n%d" % SIZE)
            start, got = time.time(), bytearray()
            try:
                while data := server.recv(rate // 10):
                    got += data
                    if time.time() < start + slow_s:
                        time.sleep(0.1)
            except ConnectionError:
                pass
            need(got.startswith(b"HTTP/1.1 200"), "the request failed")
            return len(got.split(b"\r\n\r\n", 1)[1])

    control, got = read(control_rate), read(slow_rate)
    print(f"expected {SIZE} bytes; control, at {control_rate} B/s: {control}; got, at {slow_rate} B/s: {got}")
    need(control == SIZE, "the control failed")
    return got == SIZE
