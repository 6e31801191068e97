"""Five real nodes with a share of a core each, and JVMs that hold many of the library's clients."""
import atexit
import contextlib
import itertools
import json
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
LAUNCHER = Path(sys.argv[1]).resolve()
HOME = LAUNCHER.parent / "target/fleetwarm" if (LAUNCHER.parent / "pom.xml").exists() else LAUNCHER.parent
# The installation whose library the clients use, which may be an earlier release.
CLIENTS = os.environ.get("CLIENTS", HOME)
JDK = Path(os.environ["JAVA_HOME"])
WORK = Path(tempfile.mkdtemp())
CORES = sorted(os.sched_getaffinity(0))
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
NEWS = 1_000_000
children, groups, pool = [], [], ThreadPoolExecutor(32)
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


@atexit.register
def clean_up():
    for child in children:
        if child.poll() is None:
            child.kill()
    for group in groups:
        with contextlib.suppress(OSError):
            limit(group, None)
    for child in children:
        child.wait()
    for group in groups:
        with contextlib.suppress(OSError):
            group.rmdir()
    if not os.environ.get("KEEP"):
        shutil.rmtree(WORK, ignore_errors=True)


def end(code):
    clean_up()
    sys.stdout.flush()
    os._exit(code)


def broken(why):
    print("the case could not run:", why)
    end(2)


signal.signal(signal.SIGTERM, lambda *_: end(2))
sys.excepthook = lambda *error: (sys.__excepthook__(*error), end(2))


def spawn(cores, *words, **options):
    command = ["taskset", "-c", ",".join(map(str, cores)), *map(str, words)]
    children.append(subprocess.Popen(command, **options))
    return children[-1]


def get(address, path, timeout=2):
    try:
        with DIRECT.open(f"http://{address}{path}", timeout=timeout) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()
    except OSError as e:
        return 0, str(e)


def until(test, seconds):
    """How long it took, or None."""
    began = time.time()
    while not test():
        if time.time() - began > seconds:
            return None
        time.sleep(0.2)
    return time.time() - began


def cpu_of(process):
    try:
        fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / 100
    except OSError:
        return 0


def connections():
    """How many TCP connections have been opened in this network namespace."""
    names, values = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:"]
    return int(values[names.index("ActiveOpens")])


def new_group():
    for root in Path("/sys/fs/cgroup/cpu"), Path("/sys/fs/cgroup"):
        if (root / "cgroup.procs").exists():
            groups.append(root / f"fleetwarm-case-{os.getpid()}-{len(groups)}")
            try:
                groups[-1].mkdir()
                limit(groups[-1], None)
                return groups[-1]
            except OSError as e:
                broken(f"it needs the right to make a control group ({e})")
    broken("it needs control groups")


def limit(group, share):
    """The period is short, so that the limit acts like a slower core."""
    if (group / "cpu.max").exists():
        (group / "cpu.max").write_text(f"{int(share * 20000) if share else 'max'} 20000")
    else:
        (group / "cpu.cfs_period_us").write_text("20000")
        (group / "cpu.cfs_quota_us").write_text(str(int(share * 20000) if share else -1))


class Nodes:
    """Each takes itself for a node of two cores, in the chart's container of 1.5 GiB."""

    def __init__(self, cores, flags=(), memory="1536m", limited=False, env=lambda nodes, i: {}):
        self.cores, self.flags, self.memory, self.env = cores, flags, memory, env
        self.procs, self.shares = {}, [None] * len(cores)
        self.work = Path(tempfile.mkdtemp(dir=WORK))
        self.key = self.work / "key"
        first = int(os.environ.get("FIRST_PORT", 23100))
        self.names = [f"127.0.0.1:{first + i}" for i in range(len(cores))]
        self.groups = [new_group() for _ in cores] if limited else []
        subprocess.run([HOME / "fleetwarm", "keygen", self.key], check=True, capture_output=True)
        self.start(*range(len(cores)))
        if self.ready(90) is None:
            broken("the nodes did not get ready: " + self.log(0))

    def start(self, *which):
        for i in which:
            log = open(self.work / f"log{i}", "a")
            options = f"-Djava.io.tmpdir={self.work} -XX:ActiveProcessorCount=2 -XX:+UseG1GC -XX:MaxRAM={self.memory} "
            env = os.environ | {"FLEETWARM_JAVA_OPTS": options + os.environ.get("NODE_OPTS", "")} | self.env(self, i)
            words = ["node", "--listen", self.names[i], "--peers", ",".join(self.names), "--key-file", self.key]
            words += ["--data", self.work / f"data{i}", *self.flags]
            self.procs[i] = spawn(self.cores[i], HOME / "fleetwarm", *words, stdout=log, stderr=log, env=env)
            if self.groups:
                (self.groups[i] / "cgroup.procs").write_text(str(self.procs[i].pid))

    def limit(self, share):
        """Takes one share for all, a list of them, or None."""
        self.shares = share if isinstance(share, list) else [share] * len(self.cores)
        for group, its in zip(self.groups, self.shares):
            limit(group, its)

    def signal(self, sign, *which):
        for i in which:
            self.procs[i].send_signal(sign)

    def kill(self, *which):
        self.signal(signal.SIGKILL, *which)
        for i in which:
            self.procs[i].wait()

    def log(self, i):
        return (self.work / f"log{i}").read_text(errors="replace")

    def is_ready(self, i):
        status, text = get(self.names[i], "/ready")
        return status == 200 and "unconfirmed" not in text

    def ready(self, seconds):
        return until(lambda: all(pool.map(self.is_ready, self.procs)), seconds)

    def states(self):
        """A letter for each node: Ready, Cut off, Not ready, Dead, or ? for no answer in 2 s."""

        def state(i):
            status, text = get(self.names[i], "/ready")
            if self.procs[i].poll() is not None:
                return "D"
            return "R" if status == 200 else "?" if status == 0 else "C" if text.startswith("cut off") else "N"

        return "".join(pool.map(state, self.procs))

    def memory_mb(self, what="VmRSS"):
        texts = [Path(f"/proc/{p.pid}/status").read_text() for p in self.procs.values() if p.poll() is None]
        return [int(found[1]) >> 10 for found in (re.search(what + r":\s+(\d+)", text) for text in texts) if found]

    def tool(self, *words, cores=CORES, timeout=300):
        began = time.time()
        command = ["taskset", "-c", ",".join(map(str, cores)), HOME / "fleetwarm", *words]
        command += ["--cache", ",".join(self.names), "--key-file", self.key]
        done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=timeout)
        return done.returncode, round(time.time() - began, 1), done.stdout


def compiled(name, sources):
    if not (WORK / name).exists():
        command = [JDK / "bin/javac", "-nowarn", "-proc:none", "-d", WORK / name, "-cp", f"{CLIENTS}/lib/tools/*"]
        subprocess.run([*command, *sources], check=True)
    return f"{WORK / name}:"


class Fleet:
    """See Fleet.java. With light, the library's threads are virtual ones, so that one JVM holds thousands."""

    def __init__(self, nodes, cores, heap="2g", light=False, options=()):
        path = compiled("light", (HERE / "light").rglob("*.java")) if light else ""
        path += compiled("classes", HERE.glob("*.java")) + f"{CLIENTS}/lib/tools/*"
        options = [f"-Xmx{heap}", "-Xss256k", "-XX:+UseG1GC", "-XX:-UsePerfData", f"-Dlight={light}", *options]
        words = [JDK / "bin/java", *options, "-cp", path, "Fleet", ",".join(nodes.names), nodes.key]
        self.process = spawn(cores, *words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        self.open, self.ids, self.lock = {}, itertools.count(), threading.Lock()
        threading.Thread(target=self.read, daemon=True).start()

    def read(self):
        for line in self.process.stdout:
            number, _, answer = line.partition(" ")
            if number.isdigit():
                self.open.pop(int(number)).set_result(json.loads(answer))
        for future in list(self.open.values()):
            future.set_result({"error": "the clients' JVM has ended"})

    def begin(self, *words):
        with self.lock:
            number, future = next(self.ids), Future()
            self.open[number] = future
            print(number, *(int(w) if isinstance(w, (bool, float)) else w for w in words), file=self.process.stdin)
        return future

    def __call__(self, *words):
        answer = self.begin(*words).result()
        return broken(answer["error"]) if "error" in answer else answer

    def close(self):
        self.process.kill()
        self.process.wait()


def watch(title, nodes, fleets, probe, seconds, step=10):
    """Prints a line for each step. Gives the probe's times, and the nodes' use of their share."""
    first, used = time.time(), []
    while time.time() - first < seconds - 0.5:
        began, opened = time.time(), connections()
        procs = [*nodes.procs.values(), *(fleet.process for fleet in fleets)]
        before = list(map(cpu_of, procs))
        time.sleep(max(0, min(step, first + seconds - began) - 2))
        states = nodes.states()
        time.sleep(max(0, min(began + step, first + seconds) - time.time()))
        took = time.time() - began
        cores = [max(0, cpu_of(p) - b) / took for p, b in zip(procs, before)]
        shares = [round(100 * c / (share or 1)) for c, share in zip(cores, nodes.shares)]
        used.append(shares)
        times = probe("samples", (began - 2) * 1000, (began + took - 2) * 1000)
        worst = " ".join(
            f"{k} {times[k]['max'] / 1000 if times[k]['n'] else '-':>6}" for k in ("save", "fetch", "feed")
        )
        print(
            f"{title:<8} {time.time() - first:4.0f} s  nodes {states} cpu% {shares} connects/s"
            f" {(connections() - opened) / took:6.0f}  clients' cores {sum(cores[len(nodes.procs):]):.1f}"
            f"  worst s: {worst}  MB {max(nodes.memory_mb() or [0])}",
            flush=True,
        )
    return probe("samples", (first - 2) * 1000, (time.time() - 2) * 1000), used
