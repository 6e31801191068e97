"""Real nodes on 127.0.0.1, with optional proxies on every path and faults under every disk.

Slots 0 to n-1 are the members, and TWIN is a second process under a member's name. NEAR and FAR
are two groups of clients. Nodes must all name a member alike, so behind that name the proxy asks
the kernel which node is calling. Needs Linux, Python 3.9, JAVA_HOME, and gcc for disk faults.
"""
import asyncio
import atexit
import contextlib
import hashlib
import itertools
import mmap
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from pathlib import Path

TWIN, NEAR, FAR = 7, 8, 9
HERE, HOST = Path(__file__).resolve().parent, "127.0.0.1"
JAVA = Path(os.environ["JAVA_HOME"]) / "bin/java"
children, mounts, loop = [], [], asyncio.new_event_loop()
threading.Thread(target=loop.run_forever, daemon=True).start()
for name in "FLEETWARM_CACHE", "FLEETWARM_KEY_FILE":
    os.environ.pop(name, None)
ports = itertools.count(int(os.environ.get("FIRST_PORT", 14000)))
WORK = Path(tempfile.mkdtemp(prefix="fleetwarm-case-")).resolve()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@atexit.register
def clean_up():
    for child in children:
        child.kill()
    for child in children:
        child.wait()
    for mount in mounts:
        subprocess.run(["umount", "-l", mount])
    print("kept", WORK) if os.environ.get("KEEP") else shutil.rmtree(WORK, ignore_errors=True)


def could_not_run(*why):
    print("the case could not run:", *why)
    sys.exit(2)


def case(main):
    """Runs main(), which returns whether the bug showed."""
    try:
        wrong = main()
    except Exception:
        could_not_run(traceback.format_exc())
    print("BUG" if wrong else "right")
    sys.exit(1 if wrong else 0)


def free_port():
    for port in ports:
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            probe.bind((HOST, port))
            return port


def listen(serve):
    server = asyncio.start_server(serve, HOST, port := free_port(), backlog=2048)
    asyncio.run_coroutine_threadsafe(server, loop).result()
    return port


def far_end(writer):
    """The socket that made this connection, as /proc/PID/fd shows it. See sock_diag(7)."""
    theirs, ours = (writer.get_extra_info(end)[1] for end in ("peername", "sockname"))
    where = struct.pack(">HH", theirs, ours) + socket.inet_aton(HOST).ljust(16, b"\0") * 2
    query = struct.pack("BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1) + where + struct.pack("Iii", 0, -1, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, 4) as kernel:
        kernel.send(struct.pack("IHHII", 16 + len(query), 20, 1, 0, 0) + query)
        return f"socket:[{struct.unpack_from('I', kernel.recv(4096), 84)[0]}]"


async def is_from_a_peer(reader: asyncio.StreamReader) -> bool:
    """Far cheaper than looking through the nodes' files. It leaves the request unread."""
    request = await reader.read(1 << 30)
    if not reader.at_eof():
        reader.feed_data(request)
    return request.startswith(b"POST /peer")


def open_files(pid):
    for number in reversed(os.listdir(f"/proc/{pid}/fd")):
        with contextlib.suppress(OSError):
            yield os.readlink(f"/proc/{pid}/fd/{number}")


def spawn(*command, **options):
    children.append(child := subprocess.Popen([str(word) for word in command], start_new_session=True, **options))
    return child


def now():
    return time.time() * 1000


def fingerprint(build):
    return hashlib.sha256(build.encode()).hexdigest()


class Way:
    """One direction of a path. A cut holds bytes, as TCP does, unless their sender resets."""

    def __init__(self):
        self.set()

    def set(self, cut=False, delay=0, rate=None):
        self.cut, self.delay, self.rate = cut, delay, rate

    async def pump(self, reader, writer):
        due = 0
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 18):
                if self.delay or due > loop.time():
                    due = max(due + 1e-4, loop.time() + self.delay)
                    loop.call_at(due, lambda late=data: writer.is_closing() or writer.write(late))
                    continue
                while data:
                    while self.cut:
                        await asyncio.sleep(0.02)
                        if reader.exception():
                            return
                    size = max(1, self.rate // 20) if self.rate else len(data)
                    writer.write(data[:size])
                    await writer.drain()
                    if self.rate:
                        await asyncio.sleep(len(data[:size]) / self.rate)
                    data = data[size:]
        await asyncio.sleep(due - loop.time() + 0.01)


class Route:
    def __init__(self, target):
        self.target, self.up, self.down, self.open = target, Way(), Way(), set()

    def point_at(self, target):
        self.target = target
        for writer in list(self.open):
            loop.call_soon_threadsafe(writer.close)

    async def serve(self, reader, writer):
        ends, pumps = [writer], []
        self.open.add(writer)
        with contextlib.suppress(OSError):
            answers, node = await asyncio.open_connection(HOST, self.target)
            ends.append(node)
            pumps = [loop.create_task(self.up.pump(reader, node)), loop.create_task(self.down.pump(answers, writer))]
            await asyncio.wait(pumps, return_when=asyncio.FIRST_COMPLETED)
        self.open.remove(writer)
        for end in ends:
            end.close()
        for pump in pumps:
            pump.cancel()
        await asyncio.gather(*pumps, return_exceptions=True)


class Clients:
    """One JVM of Clients.java. Calling it sends a command, and returns its answer's words."""

    def __init__(self, rig, heap="1g", record=None, main="Clients"):
        classes = WORK / "classes"
        if not (classes / f"{main}.class").exists():
            sources = {HERE / "Clients.java", HERE / f"{main}.java"}
            subprocess.run([JAVA.with_name("javac"), "-nowarn", "-d", classes, "-cp", rig.jar, *sources], check=True)
        self.rig, self.record = rig, record or rig.work / f"record{len(children)}"
        self.process = spawn(
            JAVA,
            f"-Xmx{heap}",
            "-XX:-CreateCoredumpOnCrash",
            "-XX:+UseG1GC",
            "-Dhttp.maxConnections=200",
            "-cp",
            f"{classes}:{rig.jar}",
            main,
            rig.key,
            self.record,
            text=True,
            bufsize=1,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=open(rig.work / "clients.log", "a"),
        )
        self.lock = threading.Lock()
        self("stop")

    def __call__(self, command, *words, group=NEAR, at=None, direct=False):
        with self.lock:
            cache = self.rig.cache(group, at, direct)
            print(command, "far" if group == FAR else "near", cache, *words, file=self.process.stdin)
            answer = self.process.stdout.readline()
        if not answer or answer.startswith("error"):
            raise RuntimeError(f"{command}: {answer or 'the clients died'}")
        return answer.split()

    def lines(self):
        self("flush")
        return self.record.read_text().splitlines()

    def close(self):
        self.process.kill()
        self.process.wait()


class Rig:
    def __init__(self, count=3, proxies=False, disks=False, flags=(), launcher=None, start=True):
        launcher = Path(launcher or sys.argv[1]).resolve()
        subprocess.run([launcher, "--help"], check=True, stdout=subprocess.DEVNULL)  # A checkout builds itself.
        home = launcher.parent / "target/fleetwarm" if (launcher.parent / "pom.xml").exists() else launcher.parent
        self.cli, self.jar, self.flags, self.nodes = home / "fleetwarm", home / "lib/instance.jar", flags, {}
        self.members, self.proxies, self.disks, self.words = list(range(count)), proxies, disks, {}
        self.all, self.work = [*self.members, TWIN, NEAR, FAR], Path(tempfile.mkdtemp(dir=WORK))
        self.key, self.routes, self.java_options = self.work / "fleet.key", {}, ""
        self.node_key, self.has_grown = None, False
        self.tool("keygen", self.key, check=True)
        self.ports = {slot: free_port() for slot in [*self.members, TWIN]}
        self.names = [f"{HOST}:{self.ports[b]}" for b in self.members]
        if proxies:
            self.routes = {(a, b): Route(self.ports[b]) for a in self.all for b in self.members}
            self.doors = {(a, b): listen(self.routes[a, b].serve) for a in (NEAR, FAR) for b in self.members}
            self.names = [f"{HOST}:{listen(self.sort_callers(b))}" for b in self.members]
        if disks and not (WORK / "disk.so").exists():
            subprocess.run(
                ["gcc", "-O1", "-shared", "-fPIC", "-o", WORK / "disk.so", HERE / "disk.c", "-ldl"], check=True
            )
        if start:
            self.restart(*self.members)

    def add_slot(self):
        """For a node that is to join, behind proxies."""
        slot, self.has_grown = len(self.names), True
        self.ports[slot] = free_port()
        self.all.append(slot)
        for a, b in itertools.product(self.all, range(slot + 1)):
            self.routes.setdefault((a, b), Route(self.ports[b]))
        self.doors |= {(a, slot): listen(self.routes[a, slot].serve) for a in (NEAR, FAR)}
        self.names.append(f"{HOST}:{listen(self.sort_callers(slot))}")
        return slot

    def tool(self, *words, check=False):
        return subprocess.run([str(w) for w in (self.cli, *words)], check=check, capture_output=True, text=True)

    def admin(self, command, *words, group=NEAR, at=None):
        return self.tool(command, "--cache", self.cache(group, at), "--key-file", self.key, *words)

    def sort_callers(self, member):
        async def serve(reader, writer):
            with contextlib.suppress(OSError, TypeError, struct.error):  # The caller is gone.
                if self.has_grown and not await is_from_a_peer(reader):  # Clients now know the members' names.
                    return await self.routes[NEAR, member].serve(reader, writer)
                end = far_end(writer)
                for slot, node in list(self.nodes.items()):
                    if node.poll() is None and end in open_files(node.pid):
                        return await self.routes[slot, member].serve(reader, writer)
            writer.close()

        return serve

    def cache(self, group=NEAR, at=None, direct=False):
        def port(b):
            return self.doors[group, b] if self.proxies and b != TWIN and not direct else self.ports[b]

        return ",".join(f"{HOST}:{port(b)}" for b in (self.members if at is None else at))

    def data(self, slot):
        return self.work / f"data{slot}"

    def log(self, slot):
        return (self.work / f"node{slot}.log").read_text()

    def start(self, *slots, member=None, flags=()):
        for slot in slots:
            env = {"FLEETWARM_JAVA_OPTS": f"-Djava.io.tmpdir=. -XX:-CreateCoredumpOnCrash {self.java_options}"}
            if self.disks:
                self.disk(slot, keep=True)
                env |= {
                    "LD_PRELOAD": str(WORK / "disk.so"),
                    "FAULT_DIR": str(self.data(slot)),
                    "FAULT_FILE": str(self.work / f"faults{slot}"),
                }
            log = open(self.work / f"node{slot}.log", "a")
            self.nodes[slot] = spawn(
                self.cli,
                "node",
                "--listen",
                f"{HOST}:{self.ports[slot]}",
                "--advertise",
                self.names[slot if member is None else member],
                "--peers",
                ",".join(self.names),
                "--data",
                self.data(slot),
                "--key-file",
                self.node_key or self.key,
                *self.flags,
                *flags,
                cwd=self.work,
                env=os.environ | env,
                stdout=log,
                stderr=log,
            )

    def disk(self, slot, sync_ms=0, sync_errno=0, write_errno=0, free=0, read_errno=0, inode=0, keep=False):
        """Sets a disk's faults; with none it mends the disk. A sync_ms of -1 hangs."""
        if slot not in self.words:
            (path := self.work / f"faults{slot}").write_bytes(bytes(64))
            Path(f"{path}.synced").mkdir()
            self.words[slot] = mmap.mmap(os.open(path, os.O_RDWR), 64)
        if not keep:
            self.words[slot][48:56] = struct.pack("q", inode)
            self.words[slot][:40] = struct.pack("5q", sync_ms, sync_errno, write_errno, free, read_errno)

    def small_disk(self, slot, megabytes):
        """A real file system of its own. The script must run under `unshare -rm`."""
        self.data(slot).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "disk", self.data(slot)], check=True)
        mounts.append(self.data(slot))

    def free_mb(self, slot):
        return shutil.disk_usage(self.data(slot)).free >> 20

    def settle(self, *slots):
        """Waits for flushes and compactions: until no table has come, grown or gone in 30 looks."""
        seen, calm = None, 0
        while calm < 30:
            time.sleep(0.1)
            with contextlib.suppress(FileNotFoundError):
                sizes = {table: table.stat().st_size for slot in slots for table in self.data(slot).glob("store/*.sst")}
                seen, calm = sizes, calm + 1 if sizes == seen else 0

    def supervise(self):
        """Starts again the nodes that have ended, and returns how many."""
        ended = [slot for slot, node in self.nodes.items() if node.poll() is not None]
        self.start(*ended)
        return len(ended)

    def power_cut(self, *slots):
        """Kills, and cuts each file of the store back to its last sync."""
        self.kill(*slots)
        for slot in slots:
            for file in (self.data(slot) / "store").iterdir():
                note = self.work / f"faults{slot}.synced/{file.stat().st_ino}"
                size = struct.unpack("q", note.read_bytes().ljust(8, b"\0"))[0] if note.exists() else 0
                if file.suffix == ".log" and file.stat().st_size > size:
                    os.truncate(file, size)

    def get(self, slot, path, timeout=2):
        try:
            with DIRECT.open(f"http://{HOST}:{self.ports[slot]}{path}", timeout=timeout) as answer:
                return answer.status, answer.read().decode()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read().decode()
        except Exception as e:
            return 0, str(e)

    def is_ready(self, slot, confirmed=False):
        status, text = self.get(slot, "/ready")
        return status == 200 and not (confirmed and "unconfirmed" in text)

    def ready(self, *slots, seconds=90, confirmed=True):
        deadline = time.time() + seconds
        while not all(self.is_ready(slot, confirmed) for slot in slots):
            if time.time() > deadline:
                raise TimeoutError(f"not ready in {seconds} s: {[(s, self.get(s, '/ready')) for s in slots]}")
            time.sleep(0.1)

    def restart(self, *slots, **options):
        self.start(*slots)
        self.ready(*slots, **options)

    def metric(self, slot, name):
        lines = self.get(slot, "/metrics", 5)[1].splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith("fleetwarm_node_" + name))

    def peak_mb(self, slot):
        return int(Path(f"/proc/{self.nodes[slot].pid}/status").read_text().partition("VmHWM:")[2].split()[0]) // 1024

    def send(self, number, *slots):
        for slot in slots:
            self.nodes[slot].send_signal(number)

    def kill(self, *slots, how=signal.SIGKILL):
        self.send(how, *slots)
        return [self.nodes.pop(slot).wait() for slot in slots]

    def wipe(self, *slots):
        self.kill(*slots)
        for slot in slots:
            shutil.rmtree(self.data(slot))

    def back_up(self, slot):
        self.send(signal.SIGSTOP, slot)
        time.sleep(0.15)
        shutil.rmtree(self.work / f"backup{slot}", ignore_errors=True)
        shutil.copytree(self.data(slot), self.work / f"backup{slot}")
        self.send(signal.SIGCONT, slot)

    def restore(self, slot, in_place):
        """In place, files are overwritten and keep their inodes, as under a device snapshot."""
        if slot in self.nodes:
            self.kill(slot)
        data, backup, old = self.data(slot), self.work / f"backup{slot}", self.work / "replaced"
        if not in_place:
            data.rename(old)
        for file in list(data.rglob("*")):
            if file.is_file() and not (backup / file.relative_to(data)).exists():
                file.unlink()
        shutil.copytree(backup, data, dirs_exist_ok=True)
        shutil.rmtree(old, ignore_errors=True)

    def shape(self, senders, receivers, both=True, **conditions):
        """Acts on all bytes from senders to receivers, whichever of them made the connection."""
        for a, b in itertools.product(senders, receivers):
            for x, y in [(a, b), (b, a)] if both else [(a, b)]:
                if (x, y) in self.routes:
                    self.routes[x, y].up.set(**conditions)
                if (y, x) in self.routes:
                    self.routes[y, x].down.set(**conditions)

    def heal(self):
        self.shape(self.all, self.all)

    def close(self):
        self.kill(*list(self.nodes))
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.work, ignore_errors=True)
