"""Builds both images, rolls out a service on five nodes, and runs the unit's node."""

import os
import re
import socket
import sys
import time
import urllib.request
from pathlib import Path

import yaml
from boxes import PATH, SHOP, Image, Network, run

launcher, work = Path(sys.argv[1]).resolve(), Path(sys.argv[2])
home = launcher.parent / "target/fleetwarm" if (launcher.parent / "pom.xml").exists() else launcher.parent
deploy, jdk25 = home / "deploy", Path(os.environ["JAVA_HOME"])
web = urllib.request.build_opener(urllib.request.ProxyHandler({}))
boxes, images = [], {}


def get(box, port, path):
    try:
        return web.open(f"http://{box.address}:{port}{path}", timeout=10).read().decode()
    except OSError:
        return None


def wait_for(what, box, condition):
    deadline = time.monotonic() + 300
    while not condition():
        assert box.process.poll() is None and time.monotonic() < deadline, f"{box.name}: not {what}"
        time.sleep(0.1)
    print(f"{box.name}: {what}")


def folder(name, owner, mode, files=()):
    """Its files are as a secret's: root's, and readable by the group."""
    path = work / name
    path.mkdir()
    for inside, source in files:
        run("install", "-m", "0440", "-g", owner, source, path / inside)
    os.chown(path, 0 if files else owner, owner)
    path.chmod(mode)
    return path


def build(name, dockerfile, context, **arguments):
    release = re.search(r"^FROM eclipse-temurin:(\d+)", dockerfile.read_text(), re.M)[1]
    jdks = [jdk25, *sorted(jdk25.parent.iterdir())]
    jdk = next(j for j in jdks if (j / "release").exists() and f'VERSION="{release}' in (j / "release").read_text())
    images[name] = Image(work / name.replace(":", "-"), jdk, network)
    images[name].build(dockerfile, context, arguments, images)
    print(f"{name}: built")


def build_images():
    run("cp", "-a", home, work / "distribution")
    run("rm", "-rf", work / "distribution/class-data")
    build("fleetwarm:0.1.0", deploy / "Dockerfile", work / "distribution")
    run(jdk25 / "bin/javac", "-d", work / "classes", SHOP)
    run(jdk25 / "bin/jar", "cfe", work / "shop.jar", "Shop", "-C", work / "classes", ".")
    build("shop:v42", deploy / "service.Dockerfile", work, JAR="shop.jar")


def volume(pod, spec, mount):
    user = spec["securityContext"]["fsGroup"]
    secret = next((v.get("secret") for v in spec["volumes"] if v["name"] == mount["name"]), None)
    files = []
    if secret:
        keys = {"fleetwarm-key": "fleet.key", "shop-seeder-key": "seeder.key", "shop-reader-key": "reader.key"}
        key = keys[secret["secretName"]]
        items = secret.get("items", [{"key": key, "path": key}])
        assert secret["defaultMode"] == 0o440 and all(item["key"] == key for item in items), secret
        files = [(item["path"], work / key) for item in items]
    source = folder(f"{pod}-{mount['name']}", user, 0o2775, files)
    return source, mount["mountPath"], "ro" if mount.get("readOnly") else "rw"


def start_pod(workload, pod, host):
    spec = objects[workload]["spec"]["template"]["spec"]
    (container,) = spec["containers"]
    env = {}
    for source in container.get("envFrom", []):
        env |= objects["ConfigMap", source["configMapRef"]["name"]]["data"]
    for variable in container.get("env", []):
        assert "value" in variable or variable["valueFrom"] == {"fieldRef": {"fieldPath": "metadata.name"}}
        env[variable["name"]] = variable.get("value", pod)
    limit = container.get("resources", {}).get("limits", {}).get("memory")
    if limit:  # In place of a control group.
        env["JAVA_TOOL_OPTIONS"] = "-XX:MaxRAM=" + limit.removesuffix("i")
    image = images[container["image"]]
    arguments = [re.sub(r"\$\((\w+)\)", lambda name: env[name[1]], word) for word in container.get("args", [])]
    volumes = [volume(pod, spec, mount) for mount in container["volumeMounts"]]
    box = image.start(host, image.entry + arguments, spec["securityContext"]["runAsUser"], env, volumes)
    box.container = container
    box.ports = {port["name"]: port["containerPort"] for port in container.get("ports", [])}
    boxes.append(box)
    return box


def passes(box, probe):
    if "httpGet" in probe:
        return get(box, box.ports[probe["httpGet"]["port"]], probe["httpGet"]["path"]) is not None
    with socket.socket() as connection:
        return connection.connect_ex((box.address, box.ports[probe["tcpSocket"]["port"]])) == 0


def wait_for_probes(box):
    probes = [probe for name, probe in box.container.items() if name.endswith("Probe")]
    wait_for("ready", box, lambda: all(passes(box, probe) for probe in probes))


def roll_out():
    cache = objects["StatefulSet", "fleetwarm"]["spec"]
    hosts = {f"fleetwarm-{i}": f"fleetwarm-{i}.{cache['serviceName']}" for i in range(cache["replicas"])}
    for host in *hosts.values(), "seeder", "await", "instance":
        network.add(host)
    nodes = [start_pod(("StatefulSet", "fleetwarm"), pod, host) for pod, host in hosts.items()]
    for node in nodes:
        wait_for_probes(node)

    seeder = start_pod(("Deployment", "shop-seeder"), "seeder", "seeder")
    wait_for_probes(seeder)
    job = start_pod(("Job", "shop-await-run-0"), "await", "await")
    while job.process.poll() is None:
        answer = get(seeder, seeder.ports["http"], "/")
    assert job.process.returncode == 0, "the job failed"
    print("await: complete")

    instance = start_pod(("Deployment", "shop"), "instance", "instance")
    wait_for_probes(instance)

    def is_warm():
        assert get(instance, instance.ports["http"], "/") == answer, "the instance answers otherwise"
        metrics = get(instance, instance.ports["fleetwarm"], "/metrics") or ""
        return re.search(r"^fleetwarm_instance_warm\S* 1", metrics, re.M)

    wait_for("warm", instance, is_warm)
    for box in instance, seeder:
        assert "/app/aot/fleetwarm.aot" in Path(f"/proc/{box.pid()}/maps").read_text(), f"{box.name} has no AOT cache"
        assert box.stop() == 143, f"{box.name}: its status after SIGTERM"
        assert all(line.startswith("Picked up") for line in box.output().splitlines()), f"{box.name} complains"
    for node in nodes:
        node.stop()


def run_unit():
    text = (deploy / "fleetwarm-node.service").read_text()
    unit = dict(re.findall(r"^(\w+)=(.*)", text, re.M))
    example = dict(re.findall(r"^#   (\w+)=(.*)", text, re.M))
    peers = example["PEERS"].split(",")
    for peer in peers:
        network.add(peer.partition(":")[0])
    machine = Image(work / "machine", jdk25, network)
    run("cp", "-a", work / "distribution", machine.path("opt/fleetwarm"))
    machine.env = {"PATH": PATH}
    check = machine.start(
        "builder",
        ["systemd-analyze", "verify", "--man=no", "/opt/fleetwarm/deploy/fleetwarm-node.service"],
        0,
        writable=True,
    )
    assert (check.process.wait(), check.output()) == (0, ""), check.output()
    print("the unit: verified")

    nodes = []
    for user, peer in enumerate(peers, 61184):
        env = example | {"ADVERTISE": peer, "CREDENTIALS_DIRECTORY": "/run/credentials/node"}
        words = unit["ExecStart"].replace("%S", "/var/lib").split()
        command = [re.sub(r"\$\{(\w+)\}", lambda name: env[name[1]], word) for word in words]
        key = [(unit["LoadCredential"].partition(":")[0], work / "fleet.key")]
        state = folder(f"{user}-state", user, int(unit["StateDirectoryMode"], 8))
        volumes = [
            (folder(f"{user}-key", user, 0o550, key), env["CREDENTIALS_DIRECTORY"], "ro"),
            (state, f"/var/lib/private/{unit['StateDirectory']}", "rw"),
            (folder(f"{user}-tmp", user, 0o1777), "/tmp", "rw"),
        ]
        if not nodes:  # As DynamicUser has it.
            machine.path("var/lib").mkdir(parents=True)
            machine.path(f"var/lib/{unit['StateDirectory']}").symlink_to(f"private/{unit['StateDirectory']}")
        nodes.append(machine.start(peer.partition(":")[0], command, user, env, volumes))
    boxes.extend(nodes)
    for node in nodes:
        wait_for("ready", node, lambda: get(node, example["LISTEN"].partition(":")[2], "/ready"))
    clean = ["0", *unit.get("SuccessExitStatus", "").split()]
    for node in nodes:
        status = node.stop()
        assert str(status) in clean, f"systemd takes the status {status} after a stop for a failure"


os.umask(0o022)
try:
    run("mount", "-t", "tmpfs", "none", work)
    network = Network()
    network.add("builder")
    documents = [d for name in ("kubernetes.yaml", "service.yaml") for d in yaml.safe_load_all((deploy / name).open())]
    objects = {(document["kind"], document["metadata"]["name"]): document for document in documents}
    os.environ["FLEETWARM_KEY_FILE"] = str(work / "fleet.key")
    run(home / "fleetwarm", "keygen", work / "fleet.key")
    run(home / "fleetwarm", "keygen", "--service", "shop", work / "seeder.key")
    run(home / "fleetwarm", "keygen", "--service", "shop", "--reader", work / "reader.key")
    build_images()
    roll_out()
    run_unit()
except Exception as failure:
    print(f"failed: {failure!r}")
    for box in boxes:
        print(f"== {box.name}\n{box.output()}")
    sys.exit(1 if isinstance(failure, AssertionError) else 2)
