"""Stands in for an image builder and a container runtime. A base image is this machine's /usr with a JDK."""

import json
import os
import shlex
import signal
import subprocess
from pathlib import Path

JDK = "/opt/java/openjdk"
PATH = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
SHOP = Path(__file__).with_name("Shop.java")


def run(*command):
    subprocess.run([str(word) for word in command], check=True)


class Network:
    """Hosts with a network stack each, on one switch."""

    def __init__(self):
        self.hosts, self.aliases = {}, {}
        run("mount", "-t", "tmpfs", "none", "/run")
        run("ip", "link", "add", "switch", "up", "type", "bridge")
        run("ip", "address", "add", "192.0.2.1/24", "dev", "switch")

    def add(self, name, *aliases):
        self.aliases[name] = aliases
        number = 10 + len(self.hosts)
        self.hosts[name] = f"192.0.2.{number}"
        run("ip", "netns", "add", name)
        run("ip", "link", "add", f"port{number}", "type", "veth", "peer", "name", "wire", "netns", name)
        run("ip", "link", "set", f"port{number}", "master", "switch", "up")
        run("ip", "-n", name, "address", "add", f"192.0.2.{number}/24", "dev", "wire")
        for link in "wire", "lo":
            run("ip", "-n", name, "link", "set", link, "up")


class Image:
    def __init__(self, root, jdk, network):
        self.root, self.jdk, self.network = root, jdk, network
        self.folder, self.user, self.entry = "/", 0, []
        self.env = {"PATH": f"{JDK}/bin:{PATH}", "JAVA_HOME": JDK, "LANG": "C.UTF-8", "HOME": "/"}
        for folder in "usr", "etc", "proc", "dev", "run", "tmp", JDK:
            self.path(folder).mkdir(parents=True)
        for link in "bin", "sbin", "lib", "lib64":
            self.path(link).symlink_to(f"usr/{link}")
        self.path("etc/passwd").write_text("root:x:0:0::/root:/bin/sh\n")
        self.path("etc/nsswitch.conf").write_text("hosts: files\n")
        self.path("tmp").chmod(0o1777)
        # Debian's JDKs have links into these.
        run("cp", "-a", "/etc/alternatives", *Path("/etc").glob("java*"), self.path("etc"))

    def path(self, inside):
        return self.root / str(inside).lstrip("/")

    def build(self, dockerfile, context, arguments, images):
        for line in dockerfile.read_text().replace("\\\n", "").splitlines():
            verb, _, rest = line.partition(" ")
            if verb == "COPY":
                for name, value in arguments.items():
                    rest = rest.replace("${%s}" % name, value)
                *option, source, target = rest.split()
                source = images[option[0].removeprefix("--from=")].path(source) if option else context / source
                self.path(target).parent.mkdir(parents=True, exist_ok=True)
                run("cp", "-RT", "--preserve=mode,timestamps", source, self.path(target))
            elif verb == "RUN":
                step = self.start("builder", ["/bin/sh", "-c", rest], self.user, writable=True)
                if step.process.wait() != 0:
                    raise AssertionError(f"{line}\n{step.output()}")
            elif verb == "WORKDIR":
                self.folder = rest
            elif verb == "USER":
                self.user = int(rest)
            elif verb == "ENTRYPOINT":
                self.entry = json.loads(rest)
            elif verb not in ("", "#", "FROM", "ARG"):
                raise NotImplementedError(line)

    def start(self, host, command, user, env=None, volumes=(), writable=False):
        """The command is the first process of its namespace. A volume is a path, a place and "ro" or "rw"."""
        hosts = [" ".join([ip, name, *self.network.aliases[name]]) for name, ip in self.network.hosts.items()]
        self.path("etc/hosts").write_text("\n".join(hosts) + "\n")
        mounts = [(self.root, "/", "rw" if writable else "ro"), ("/usr", "/usr", "ro"), (self.jdk, JDK, "ro")]
        steps = []
        for source, place, mode in [*mounts, *volumes]:
            is_file = Path(source).is_file()
            (self.path(place).parent if is_file else self.path(place)).mkdir(parents=True, exist_ok=True)
            if is_file:
                self.path(place).touch()
            steps.append(["mount", "--bind", "-o", mode, source, self.path(place)])
        for device in "null", "random", "urandom":
            self.path(f"dev/{device}").touch()
            steps.append(["mount", "--bind", f"/dev/{device}", self.path(f"dev/{device}")])
        steps.append(["mount", "-t", "proc", "none", self.path("proc")])
        steps.append(
            ["exec", "chroot", self.root, "setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]
            + ["--no-new-privs", "--bounding-set=-all", "env", "-i", "-C", self.folder]
            + [f"{name}={value}" for name, value in (self.env | (env or {})).items()]
            + command
        )
        script = " && ".join(shlex.join(map(str, step)) for step in steps)
        enter = ["nsenter", f"--net=/run/netns/{host}", "unshare", "--mount", "--pid", "--fork"]
        return Box(host, self.network.hosts[host], [*enter, "sh", "-c", script], self.root.parent / f"{host}.log")


class Box:
    def __init__(self, name, address, command, log):
        self.name, self.address, self.log = name, address, log
        with log.open("w") as out:
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=out, stderr=out)

    def output(self):
        return self.log.read_text()

    def pid(self):
        outer = self.process.pid
        return int(Path(f"/proc/{outer}/task/{outer}/children").read_text())

    def stop(self):
        """Gives the status after SIGTERM."""
        os.kill(self.pid(), signal.SIGTERM)
        return self.process.wait()
