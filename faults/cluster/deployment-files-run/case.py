"""Builds both images, rolls out a service on five nodes, and runs the unit's node."""

import base64
import os
import re
import sys
from pathlib import Path

import yaml
from boxes import PATH, SHOP, Image, Network, image_name, installation, run
from kubelet import Kubelet, eventually, get, passes_probes

launcher, work = Path(sys.argv[1]).resolve(), Path(sys.argv[2])
home = installation(launcher)
deploy, jdk25 = home / "deploy", Path(os.environ["JAVA_HOME"])
images = {}
KEYS = {"fleetwarm-key": "fleet.key", "shop-seeder-key": "seeder.key", "shop-reader-key": "reader.key"}


class Manifests:
    """In place of an API server."""

    variables = {}

    def get(self, namespace, what):
        kind, name = what.split("/")
        if kind == "secret":
            return {"data": {KEYS[name]: base64.b64encode((work / KEYS[name]).read_bytes())}}
        return objects["ConfigMap", name]


def wait_for(what, box, condition):
    eventually(f"{box.name}: {what}", condition, step=0.1)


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
    build(image_name(home), deploy / "Dockerfile", work / "distribution")
    run(jdk25 / "bin/javac", "-d", work / "classes", SHOP)
    run(jdk25 / "bin/jar", "cfe", work / "shop.jar", "Shop", "-C", work / "classes", ".")
    build("shop:v42", deploy / "service.Dockerfile", work, JAR="shop.jar")


def pod_of(workload, name, **more):
    spec = objects[workload]["spec"]["template"]["spec"] | more
    spec["volumes"] = spec["volumes"] + [
        c["metadata"] for c in objects[workload]["spec"].get("volumeClaimTemplates", [])
    ]
    assert all(v["secret"]["defaultMode"] == 0o440 for v in spec["volumes"] if "secret" in v), spec["volumes"]
    pod = {"metadata": {"name": name, "namespace": "default"}, "spec": spec}
    kubelet.give_address(pod)
    return pod


def wait_for_probes(box):
    wait_for("ready", box, lambda: passes_probes(box))


def roll_out():
    cache = ("StatefulSet", "fleetwarm")
    spec = objects[cache]["spec"]
    pods = [pod_of(cache, f"fleetwarm-{i}", subdomain=spec["serviceName"]) for i in range(spec["replicas"])]
    seeding = pod_of(("Deployment", "shop-seeder"), "seeder")
    awaiting = pod_of(("Job", "shop-await-run-0"), "await")
    serving = pod_of(("Deployment", "shop"), "instance")
    nodes = [kubelet.start(pod) for pod in pods]
    for node in nodes:
        wait_for_probes(node)

    seeder = kubelet.start(seeding)
    wait_for_probes(seeder)
    job = kubelet.start(awaiting)
    while job.process.poll() is None:
        answer = get(seeder, seeder.ports["http"], "/")
    assert job.process.returncode == 0, "the job failed"
    print("await: complete")

    instance = kubelet.start(serving)
    wait_for_probes(instance)

    def is_warm():
        assert get(instance, instance.ports["http"], "/") == answer, "the instance answers otherwise"
        metrics = get(instance, instance.ports["fleetwarm"], "/metrics") or ""
        return re.search(r"^fleetwarm_instance_warm\S* 1", metrics, re.M)

    wait_for("warm", instance, is_warm)
    for box in instance, seeder:
        assert "/app/service.aot" in Path(f"/proc/{box.pid()}/maps").read_text(), f"{box.name} has no AOT cache"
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
    kubelet.boxes.extend(nodes)
    for node in nodes:
        wait_for("ready", node, lambda: get(node, example["LISTEN"].partition(":")[2], "/ready"))
    clean = ["0", *unit.get("SuccessExitStatus", "").split()]
    for node in nodes:
        status = node.stop()
        assert str(status) in clean, f"systemd takes the status {status} after a stop for a failure"


os.umask(0o022)
run("mount", "-t", "tmpfs", "none", work)
network = Network()
kubelet = Kubelet(Manifests(), network, images, work, limits_memory=True)
try:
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
    sys.exit(kubelet.report(failure))
