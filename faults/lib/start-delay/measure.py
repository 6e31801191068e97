"""Alternates starts with a bad cache and without one, in random order, and prints their delays."""

import os
import random
import signal
import socket
import statistics
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Callable

LAUNCHER, JAVA = sys.argv[1:3]
NODE_PORT, ROUNDS = map(int, sys.argv[3:5])
CORES = sorted(os.sched_getaffinity(0))[1::2]
WEB = ["-XX:+UseSerialGC", "-Xmx512m", "-cp", "web", "Web", "1"]
GUEST = ["-cp", "guest", "Service"]


def listen(serve: Callable[[socket.socket], None]) -> str:
    server = socket.create_server(("127.0.0.1", 0))

    def accept() -> None:
        while True:
            threading.Thread(target=serve, args=server.accept()[:1], daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{server.getsockname()[1]}"


def copy(source: socket.socket, sink: socket.socket | None, limit: int) -> None:
    try:
        while limit > 0 and (data := source.recv(min(limit, 65536))):
            limit -= len(data)
            if sink:
                sink.sendall(data)
    except OSError:
        pass


def stay_silent(client: socket.socket) -> None:
    with client:
        copy(client, None, sys.maxsize)


def cut_after(limit: int) -> Callable[[socket.socket], None]:
    def serve(client: socket.socket) -> None:
        with client, socket.create_connection(("127.0.0.1", NODE_PORT)) as node:
            threading.Thread(target=copy, args=(client, node, sys.maxsize), daemon=True).start()
            copy(node, client, limit)
            try:
                client.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    return serve


def first_answer_ms(core: int, command: list[str]) -> tuple[float, float]:
    """By the clock, and in CPU time."""
    environment = {key: value for key, value in os.environ.items() if key != "FLEETWARM_CACHE"}
    pipe, start = subprocess.PIPE, time.monotonic()
    with subprocess.Popen(
        ["taskset", "-c", str(core), *command], env=environment, stdin=pipe, stdout=pipe, stderr=subprocess.DEVNULL
    ) as process:
        assert process.stdin and process.stdout
        process.stdin.write(b"1000,2000\n")
        process.stdin.flush()
        answer = process.stdout.readline()
        elapsed = time.monotonic() - start
        os.kill(process.pid, signal.SIGKILL)
        usage = os.wait4(process.pid, 0)[2]
    assert answer == b"fee 87\n", (command, answer)
    return elapsed * 1000, (usage.ru_utime + usage.ru_stime) * 1000


def p99_of(values: list[float]) -> float:
    return sorted(values)[len(values) * 99 // 100 - 1]


def compare(
    title: str, plain: list[str], cached: Callable[[str], list[str]], cut_bytes: int, late_cut_bytes: int
) -> None:
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        kinds = {
            "plain": plain,
            "plain again": plain,
            "dead": cached(f"127.0.0.1:{closed.getsockname()[1]}"),
            "silent": cached(listen(stay_silent)),
            "cut off": cached(listen(cut_after(cut_bytes))),
            "cut off late": cached(listen(cut_after(late_cut_bytes))),
        }

        def run(core: int) -> list[dict[str, float]]:
            return [
                {kind: first_answer_ms(core, kinds[kind])[0] for kind in random.sample(list(kinds), len(kinds))}
                for _ in range(-(-ROUNDS // len(CORES)))
            ]

        with ThreadPoolExecutor(len(CORES)) as pool:
            rounds = [each for part in pool.map(run, CORES) for each in part]
    print(f"{title}: {len(rounds)} rounds, plain in {statistics.median(each['plain'] for each in rounds):.0f} ms")
    for kind in list(kinds)[1:]:
        late = sorted(each[kind] - each["plain"] for each in rounds)
        median, p99 = statistics.median(late), p99_of(late)
        apart = p99_of([each[kind] for each in rounds]) - p99_of([each["plain"] for each in rounds])
        print(f"  {kind}: later by {median:.0f} ms in the median, {p99:.0f} at the p99, {late[-1]:.0f} at most;")
        print(f"    its own p99 is {apart:.0f} above plain's")


if __name__ == "__main__":
    compare(
        "stock JVM", [JAVA, *WEB], lambda cache: [LAUNCHER, "java", "--cache", cache, "--", *WEB], 100_000, 1_000_000
    )
    compare(
        "small runtime",
        [LAUNCHER, "replay", *GUEST],
        lambda cache: [LAUNCHER, "replay", "--cache", cache, *GUEST],
        600,
        900,
    )
