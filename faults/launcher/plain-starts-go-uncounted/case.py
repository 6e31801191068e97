"""Starts JVMs that the launcher or the agent turns down, beside a real node."""

import os
import re
import signal
import socket
import sys
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import unquote

from fleet import Fleet, until

f = Fleet(sys.argv[1], nodes=1, beside_agent=False)
r = f.rig
node = r.addresses[0]
port = int(node.split(":")[1])
SMALL = "-XX:ReservedCodeCacheSize=8m"
expected = {}


def counts():
    found = re.findall(r'^\w+_plain_starts_total\{cause="(.*)",service="(.*)"\} (\S+)', r.get(0, "/metrics")[1], re.M)
    return {(service, cause): float(count) for cause, service, count in found}


def is_counted(service, cause):
    expected[service, cause] = expected.get((service, cause), 0) + 1
    f.expect(f"it is counted for {service}, under {cause}", until(lambda: counts() == expected, 120), counts())


def serves(remedy, *words, **env):
    name = f"jvm{len(r.children)}"
    jvm = r.spawn(name, "java", *words, "-cp", "mart", "Mart", **env)
    line = re.compile(rf"running (as plain java|without the cache): .*\. .*{remedy}")
    has_both = until(lambda: "spinning" in r.log(name) and line.search(r.log(name)), 120)
    f.expect("it serves, and is told what to do", has_both, r.log(name))
    return jvm


def starts(service, cause, *how, **env):
    jvm = serves(*how, **env)
    is_counted(service, cause)
    jvm.kill()


def children_of(pid):
    return Path(f"/proc/{pid}/task/{pid}/children").read_text().split()


def post(query):
    connection = HTTPConnection(node)
    connection.request("POST", "/plain-starts?" + query, headers={"Connection": "close"})
    return connection.getresponse().status


r.up()
f.send("spin")
r.run("keygen", "--service", "pay", "--reader", "pay key")
starts("unknown", "jvm-options", "Raise", "--", SMALL)
starts("pay", "jvm-options", "Raise", "--key-file", "pay key", "--name", "mart-1", "--", SMALL)
starts(
    "mart", "jvm-options", "Raise", "--name", "mart-1.2", f"--cache=127.0.0.1:{port + 1}, localhost:{port}", "--", SMALL
)
starts(
    "pay",
    "collector",
    "UseG1GC",
    "--",
    "-XX:+UnlockExperimentalVMOptions",
    "-XX:+UseEpsilonGC",
    FLEETWARM_KEY_FILE="pay key",
)
starts("mart", "jvm-options", "Leave out", "--name", "mart-2", "--", "-XX:TieredStopAtLevel=1")
serves("--help", "--stats", "missing/stats.json", "--").kill()
starts("mart", "key", "--key-file", "--name", "mart-3", "--key-file", "missing", "--")

older = Path(r.work, "older")
(older / "bin").mkdir(parents=True)
(older / "release").write_text('JAVA_VERSION="11.0.2"\nOS_NAME="Linux"\n')
(older / "bin/java").write_text(f'#!/bin/sh\nexec {os.environ["JAVA_HOME"]}/bin/java "$@"\n')
(older / "bin/java").chmod(0o755)
starts("unknown", "jdk", "JAVA_HOME", "--", JAVA_HOME=str(older))

r.nodes[0].send_signal(signal.SIGSTOP)
serves("Raise", "--", SMALL).kill()
r.nodes[0].send_signal(signal.SIGCONT)
is_counted("unknown", "jvm-options")

with socket.create_server(("127.0.0.1", port + 2)) as listener:
    listener.settimeout(120)
    serves("Raise", "--key-file", "pay key", "--cache", f"127.0.0.1:{port + 2}", "--", SMALL).kill()
    sent = unquote(listener.accept()[0].makefile().readline())
f.expect("it sends no more", sent == "POST /plain-starts?cause=jvm-options&service=pay&name= HTTP/1.1\n", sent)

with socket.create_server(("127.0.0.1", port + 3)):
    first = ["unshare", "--map-root-user", "--pid", "--fork", "--kill-child", "--mount-proc"]
    outer = serves("Raise", "--cache", f"127.0.0.1:{port + 3}", "--", SMALL, prefix=first)
    (jvm,) = children_of(outer.pid)
    f.expect("a container's first process has no child, though its cache is silent", not children_of(jvm))
    outer.kill()

f.expect("a wrong query is refused", post("cause=%zz") == 400)
post("cause=a%22b&service=c%0Ad")
is_counted("unknown", "other")
for i in range(600):
    post(f"cause=jdk&service=s{i}")
f.expect("services are bounded", len({service for service, _ in until(counts, 120)}) == 500)
f.finish()
