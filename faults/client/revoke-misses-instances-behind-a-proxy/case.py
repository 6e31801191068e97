import json
import socket
import subprocess
import threading
import time

from messages import answer, message
from rig import BIN, FW, Link, hidden_cluster, local, main, must, need, pair, spawn, tool


class Proxy(Link):
    """Passes every byte, heartbeats too, but uses a new connection to the node for each request."""

    def accept(self):
        while True:
            threading.Thread(target=self.serve, args=(self.server.accept()[0],), daemon=True).start()

    def serve(self, client):
        try:
            with client, client.makefile("rb") as requests:
                while request := message(requests):
                    with socket.create_connection(pair(self.target)) as far, far.makefile("rb") as answers:
                        far.sendall(request)
                        client.sendall(answer(answers, client.sendall))
        except OSError:
            pass


def case():
    cache = local(0, 1, 2)
    hidden_cluster(cache)
    for i in range(3):
        Link(local(10 + i), local(i))
        Proxy(local(20 + i), local(i))

    def revoke(name, through):
        """The guest stays in one long call, so it cannot drop its code."""
        with open("Job.java", "w") as out:
            out.write(
                """public class Job {
              static int %s;
              static long work(long steps) { long x = 1; for (long i = 0; i < steps; i++) x = x * 31 + i; return x; }
              static long now() { return System.nanoTime(); }
              public static void main(String[] args) {
                for (long end = now() + 3000000000L; now() < end; ) { try { throw new Error(); } catch (Error e) {} }
                for (int i = 0; i < 100000; i++) work(Long.parseLong(args[0]));
              }
            }"""
                % name
            )
        need(subprocess.call([BIN + "javac", "--release", "17", "-d", name, "Job.java"]) == 0, "javac failed")
        must("run", "--cache", cache, "--seed", "--name", name, "-cp", name, "Job", "100")
        guest = spawn(
            [FW, "run", "--cache", through, "--name", name, "--stats", "stats.json", "-cp", name, "Job", str(1 << 60)],
            "guest.log",
        )
        time.sleep(8)
        status, text = tool("revoke", "--expect", "1", "--cache", cache, name)
        guest.terminate()
        guest.wait(20)
        stats = json.load(open("stats.json"))
        need(
            stats["installed_from_cache"] > 0 and stats["revoked"] == 1,
            f"the guest had no shared code, or was not in touch: {stats}",
        )
        keeps = stats["invalidated"] < stats["installed_from_cache"]
        print(f"  revoke exits with {status}: {text.splitlines()[1:]}; the guest has kept shared code: {keeps}")
        return status == 1 or not keeps

    print("expected: revoke --expect 1 exits with 1 while the guest keeps its code")
    print("control, through TCP proxies:")
    need(revoke("control", local(10, 11, 12)), "the control failed")
    print("got, through HTTP proxies:")
    return revoke("proxied", local(20, 21, 22))


main(case)
