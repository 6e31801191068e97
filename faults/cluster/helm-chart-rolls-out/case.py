"""Follows docs/kubernetes.md."""

import base64
import json
import os
import re
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import yaml
from boxes import JDK, SHOP, Image, Network, image_name, installation, run
from kubelet import Kubelet, eventually, get, passes_probes
from kubernetes import BIN, ControlPlane
from saved import Saved

launcher, work = Path(sys.argv[1]).resolve(), Path(sys.argv[2])
home = installation(launcher)
deploy, jdk = home / "deploy", Path(os.environ["JAVA_HOME"])
chart = deploy / "helm/fleetwarm"
SERVICES = '--set-json=keys.services=[{"name":"shop","namespace":"production"}]'
SEEDING = "--seed --requests 200 --counter http://127.0.0.1:8080/actuator/prometheus#http_server_requests_seconds_count"
OPT_IN = {"fleetwarm/key-secret": "fleetwarm-shop"}


def build_images():
    images = {
        name: Image(work / name.replace(":", "-"), jdk, network) for name in (image_name(home), "kubectl", "shop")
    }
    run("cp", "-a", home, work / "distribution")
    run("rm", "-rf", work / "distribution/class-data")
    images[image_name(home)].build(deploy / "Dockerfile", work / "distribution", {}, images)
    run("cp", BIN / "kubectl", images["kubectl"].path("kubectl"))
    images["kubectl"].entry = ["/kubectl"]
    run(jdk / "bin/javac", "-d", work / "classes", SHOP)
    run(jdk / "bin/jar", "cfe", images["shop"].path("shop.jar"), "Shop", "-C", work / "classes", ".")
    images["shop"].entry, images["shop"].user = ["java", "-XX:+UseSerialGC", "-Xmx128m", "-jar", "/shop.jar"], 4711
    return images


def check_templates():
    def objects(text):
        return {document["kind"]: document for document in yaml.safe_load_all(text) if document}

    rendered = api.must("helm template fleetwarm --set=annotation=false", chart)
    assert objects(rendered) == objects((deploy / "kubernetes.yaml").read_text()), "kubernetes.yaml is not the chart's"
    for wrong, cause in ("--set=nodes.count=4", "count"), ("--set=node.count=3", "node"), (SERVICES, "kubectlImage"):
        done = api.call("helm template fleetwarm --set=annotation=false", chart, wrong)
        assert done.returncode != 0 and cause in done.stderr, f"{wrong}: {done.stderr}"
    assert "policyVersion" in api.call("helm template fleetwarm", chart).stderr, "the policy is left out in silence"
    rendered = objects(api.must("helm template fleetwarm --set=policyVersion=v1,user=", chart))
    assert rendered["MutatingAdmissionPolicy"]["apiVersion"] == "admissionregistration.k8s.io/v1"
    assert "10001" not in json.dumps(rendered["StatefulSet"]), "the cluster cannot choose the user"


def install():
    for namespace in "fleetwarm", "production":
        api.must(f"kubectl create namespace {namespace}")
    api.must("kubectl label namespace fleetwarm production pod-security.kubernetes.io/enforce=restricted")
    run(home / "fleetwarm", "keygen", work / "fleet.key")
    api.must(f"kubectl create secret generic fleetwarm-key -n fleetwarm --from-file={work}/fleet.key")
    notes = api.must("helm install fleetwarm -n fleetwarm --set=keys.kubectlImage=kubectl", chart, SERVICES)
    assert "with the annotation" in notes, notes
    pods = [api.pods("fleetwarm", f"fleetwarm-{i}")[0] for i in range(5)]
    for pod in pods:
        kubelet.give_address(pod)
    for node in [kubelet.start(pod) for pod in pods]:
        eventually(f"{node.name} is ready", lambda: get(node, 7400, "/ready"))

    assert kubelet.start(api.pods("fleetwarm", "fleetwarm-keys-1")[0]).process.wait() == 0, "the keys were not stored"
    upgrade = "helm upgrade fleetwarm -n fleetwarm --reuse-values"
    api.must(upgrade, chart)
    assert "MutatingAdmissionPolicy" in api.call("helm install other -n production", chart).stderr
    for name, options in ("fleetwarm-shop", []), ("fleetwarm-shop-reader", ["--reader"]):
        run(home / "fleetwarm", "keygen", "--key-file", work / "fleet.key", "--service", "shop", *options, work / name)
        stored = api.get("production", f"secret/{name}")["data"]["key"]
        assert base64.b64decode(stored) == (work / name).read_bytes(), f"{name} is another key"


def template(annotations, **env):
    security = {"runAsNonRoot": True, "allowPrivilegeEscalation": False, "capabilities": {"drop": ["ALL"]}}
    container = {"name": "shop", "image": "shop", "env": [{"name": name, "value": env[name]} for name in env]}
    container["securityContext"] = security | {"seccompProfile": {"type": "RuntimeDefault"}}
    spec = {"automountServiceAccountToken": False, "containers": [container]}
    return {"metadata": {"annotations": annotations, "labels": {"app": "shop"}}, "spec": spec}


def create(name, pod, *options):
    pod = pod | {"apiVersion": "v1", "kind": "Pod", "metadata": pod["metadata"] | {"name": name}}
    done = api.call("kubectl create -n production -o json -f -", *options, text=json.dumps(pod))
    return json.loads(done.stdout) if done.returncode == 0 else print(done.stderr) or {"spec": {}}


def check_opting_in():
    def admitted(pod):
        return create("probe", pod, "--dry-run=server")["spec"]

    eventually("the policy is in force", lambda: admitted(template(OPT_IN)).get("volumes"))
    assert "initContainers" not in admitted(template({})), "a pod without the annotation was changed"
    clashing = template(OPT_IN)
    clashing["spec"]["volumes"] = [{"name": "fleetwarm-key", "emptyDir": {}}]
    for pod in clashing, template({"fleetwarm/key-secret": ""}):
        assert admitted(pod).keys() & {"containers", "initContainers"} == {"containers"}, f"{pod} did not pass"
    env = admitted(template(OPT_IN, LD_PRELOAD="own.so"))["containers"][0]["env"]
    preloads = [variable["value"] for variable in env if variable["name"] == "LD_PRELOAD"]
    assert preloads == ["own.so", "$(LD_PRELOAD):/opt/fleetwarm-agent/lib/libfleetwarm.so"], preloads
    two = template(OPT_IN | {"fleetwarm/container": "shop"})
    two["spec"]["containers"].insert(0, two["spec"]["containers"][0] | {"name": "proxy"})
    assert ["env" in container for container in admitted(two)["containers"]] == [False, True]

    sized, size = template({}), {"cpu": "100m", "memory": "32Mi"}
    sized["spec"]["containers"][0]["resources"] = {"requests": size, "limits": size}
    for name, pod in ("shop", sized), ("unsized", template({})):
        annotated = admitted(pod | {"metadata": template(OPT_IN)["metadata"]})
        if pod is not sized:
            # A patch cannot copy the service's resources, and nothing else may differ.
            assert annotated["initContainers"][0]["resources"] == annotated["containers"][0]["resources"]
            annotated["initContainers"][0]["resources"] = {"requests": size, "limits": size}
        spec = {"replicas": 0, "selector": {"matchLabels": {"app": "shop"}}, "template": pod}
        deployment = {"apiVersion": "apps/v1", "kind": "Deployment", "metadata": {"name": name}, "spec": spec}
        api.must("kubectl create -n production -f -", text=json.dumps(deployment))
        api.must(f"kubectl patch -n production deployment {name} --patch-file {deploy}/opt-in.yaml")
        patched = admitted(api.get("production", f"deployment/{name}")["spec"]["template"])
        # Nor can it know the image.
        annotated = json.loads(json.dumps(annotated).replace("--name shop ", ""))
        assert patched == annotated, f"opt-in.yaml gives\n{patched}\nand the annotation\n{annotated}"


def check_what_a_pod_gets():
    def admitted(image="shop", annotations={}, env={}, container={}, **spec):
        pod = template(OPT_IN | annotations, **env)
        pod["spec"]["containers"][0] |= container | {"image": image}
        pod = pod | {"apiVersion": "v1", "kind": "Pod", "spec": pod["spec"] | spec}
        pod["metadata"]["name"] = "probe"
        return json.loads(api.must("kubectl create --dry-run=server -o json -f -", text=json.dumps(pod)))

    def options(at=-1, **changes):
        env = admitted(**changes)["spec"]["containers"][0]["env"]
        return [variable.get("value") for variable in env if variable["name"] == "FLEETWARM_OPTIONS"][at]

    def is_changed(**changes):
        return "initContainers" in admitted(**changes)["spec"]

    def mounting(path):
        return {"container": {"volumeMounts": [{"name": "own", "mountPath": path}]}, "volumes": [{"name": "own"}]}

    def user(**changes):
        return admitted(**changes)["spec"]["initContainers"][-1]["securityContext"].get("runAsUser")

    metrics, digest = "--metrics 0.0.0.0:7402", "@sha256:0123456789ab"
    evictable = "cluster-autoscaler.kubernetes.io/safe-to-evict-local-volumes"
    optional = {"configMapKeyRef": {"name": "missing", "key": "options", "optional": True}}
    for got, expected in [
        (is_changed(**mounting("/opt")), True),
        (is_changed(**mounting("/opt/fleetwarm-agent")), False),
        (is_changed(**mounting("/etc/fleetwarm-agent")), False),
        (is_changed(os={"name": "windows"}, container={"securityContext": {}}), False),
        (is_changed(nodeSelector={"kubernetes.io/os": "windows"}), False),
        (is_changed(annotations={"kubernetes.io/config.mirror": "hash"}, nodeName="left"), False),
        (options(at=0, container={"env": [{"name": "FLEETWARM_OPTIONS", "valueFrom": optional}]}), "--auto-seed"),
        (options(image="example.test:5000/a/shop:v2"), f"--name example.test:5000/a/shop:v2 {metrics} --auto-seed"),
        (options(image=f"shop{digest}{'f' * 52}"), f"--name shop{digest} {metrics} --auto-seed"),
        (options(image="x" * 99 + "/" + "y" * 125 + ":v2"), f"--name {'y' * 125}:v2 {metrics} --auto-seed"),
        (options(env={"FLEETWARM_OPTIONS": "--name own"}), f"--name shop {metrics} $(FLEETWARM_OPTIONS)"),
        (options(hostNetwork=True), "--name shop --auto-seed"),
        (options(container={"ports": [{"containerPort": 7402}]}), "--name shop --auto-seed"),
        (options(container={"ports": [{"containerPort": 80, "name": "fleetwarm"}]}), "--name shop --auto-seed"),
        (admitted()["metadata"]["annotations"][evictable], "fleetwarm-agent"),
        (admitted(annotations={evictable: "own"})["metadata"]["annotations"][evictable], "own,fleetwarm-agent"),
        (user(securityContext={"runAsUser": 1000680000}), None),
        (user(securityContext={"runAsUser": 0}, initContainers=[{"name": "own", "image": "own"}]), 10001),
    ]:
        assert got == expected, f"expected {expected}, got {got}"


def roll_out():
    keyless = kubelet.start(create("keyless", template({"fleetwarm/key-secret": "missing"})))
    answer = eventually("a pod without its secret serves", lambda: get(keyless, 8080, "/"))
    first = kubelet.start(create("first", template(OPT_IN)))
    eventually("the first pod serves", lambda: get(first, 8080, "/"))
    reading = template({"fleetwarm/key-secret": "fleetwarm-shop-reader"})
    second = kubelet.start(create("second", reading))
    eventually("the second pod serves", lambda: get(second, 8080, "/"))

    def has_code():
        for box in [first] * 50 + [second]:
            assert get(box, 8080, "/") == answer, f"{box.name} answers otherwise"
        return re.search(
            r"^fleetwarm_instance_installed_from_cache\S* [1-9]", get(second, 7402, "/metrics") or "", re.M
        )

    eventually("the second pod runs the first's code", has_code)


def expire():
    (work / "values.yaml").write_text("expiry:\n  policy: |\n    shop unused-for 1s\n    pay never\n")
    api.must(f"helm upgrade fleetwarm -n fleetwarm --reuse-values -f {work}/values.yaml", chart)
    api.must("kubectl create job now -n fleetwarm --from=cronjob/fleetwarm-expiry")
    job = kubelet.start(api.pods("fleetwarm", "now-")[0])
    assert job.process.wait() == 0 and "names 'pay'" in job.output() and "no build has expired" in job.output()


def resize():
    def upgrade(count):
        return api.must(f"helm upgrade fleetwarm -n fleetwarm --reuse-values --set=nodes.count={count}", chart)

    def run_job(prefix):
        pod = api.pods("fleetwarm", prefix)[0]
        assert kubelet.start(pod).process.wait() == 0, f"{prefix} failed"
        return pod["metadata"]["name"]

    def members():
        return len(get(nodes[0], 7400, "/members").split())

    nodes = kubelet.boxes[:5]
    revision = json.loads(api.must("helm status fleetwarm -n fleetwarm -o json"))["version"]
    with ThreadPoolExecutor() as pool:
        shrinking = pool.submit(upgrade, 3)
        name = run_job("fleetwarm-remove-")
        assert members() == 3 and api.get("fleetwarm", "pod/fleetwarm-4"), "pods must leave before they stop"
        succeeded = '{"status": {"phase": "Succeeded"}}'
        api.must(f"kubectl patch pod {name} -n fleetwarm --subresource=status --type=merge -p", succeeded)
        shrinking.result()
    eventually("their pods are gone", lambda: not any(api.get("fleetwarm", f"pod/fleetwarm-{i}") for i in (3, 4)))
    for node in nodes[3:]:
        os.kill(node.pid(), signal.SIGSTOP)
    saved.check("the shrinking")
    for node in nodes[3:]:
        os.kill(node.pid(), signal.SIGCONT)
    # Their processes stand for new pods on the volumes that were kept.
    upgrade(5)
    run_job(f"fleetwarm-add-{revision + 2}-")
    assert members() == 5, "the pods were not added"


def add_relays():
    for host in "left", "right":
        labels = {"kubernetes.io/os": "linux", "kubernetes.io/arch": "amd64"}
        node = {"apiVersion": "v1", "kind": "Node", "metadata": {"name": host, "labels": labels}}
        api.must("kubectl create -f -", text=json.dumps(node))
    # No kubelet says that these hosts are ready.
    relays = ["--set=relays.enabled=true", '--set-json=relays.tolerations=[{"operator":"Exists"}]']
    api.must("helm upgrade fleetwarm -n fleetwarm --reuse-values", chart, *relays)
    pod = api.pods("fleetwarm", "fleetwarm-relay-", count=2)[0]
    service = api.get("fleetwarm", "service/fleetwarm-relay")["spec"]
    assert (
        service["internalTrafficPolicy"] == "Local" and service["selector"].items() <= pod["metadata"]["labels"].items()
    )
    network.add(pod["metadata"]["name"], "fleetwarm-relay.fleetwarm.svc")
    kubelet.limits_memory = True
    relay = kubelet.start(pod)
    assert [port["targetPort"] for port in service["ports"]] == list(relay.ports.values())
    eventually("a relay is ready", lambda: passes_probes(relay))
    return relay


def start_through(relay):
    """Of a build that is not seeded yet. Its pods still have an annotation that made them wait for the nodes."""

    def with_aot(secret, **env):
        arguments = "-XX:+UseParallelGC -Xmx128m -jar ../shop.jar"
        pod = template({"fleetwarm/key-secret": secret, "fleetwarm/aot": arguments}, **env)
        pod["spec"]["containers"][0] |= {"command": [f"{JDK}/bin/java", *arguments.split()], "workingDir": "/etc"}
        return pod

    def serving(pod):
        box = kubelet.start(create(f"aot-{len(kubelet.boxes)}", pod))
        return box, eventually(f"{box.name} serves", lambda: get(box, 8080, "/"))

    def metric(box, port, name):
        found = re.search(rf"^fleetwarm_{name}(?:_total)?(?:{{.*}})? (\S+)", get(box, port, "/metrics") or "", re.M)
        return float(found[1]) if found else 0

    def has_published():
        assert all(get(seeder, 8080, "/") == answer for _ in range(200))
        return metric(seeder, 9404, "instance_published_saved") >= 200

    # An instance leaves a relay that is held up, so it may take more than one pod.
    def has_come_through_the_relay():
        box, its_answer = serving(with_aot("fleetwarm-shop-reader", FLEETWARM_OPTIONS=metrics))
        assert its_answer == answer
        eventually("it has its options and code", lambda: metric(box, 9404, "instance_entries_received"))
        box.stop()
        return metric(relay, 7401, "relay_served_bytes_total") > 100_000

    metrics = "--metrics 0.0.0.0:9404"
    probe = with_aot("fleetwarm-shop")
    eventually("pods get the relay", lambda: "FLEETWARM_RELAY" in str(create("probe", probe, "--dry-run=server")))
    assert "--fetch" not in str(create("probe", probe, "--dry-run=server")), "the pod's start waits for the nodes"
    serving(with_aot("missing", JAVA_HOME="/nowhere"))[0].stop()
    seeder, answer = serving(with_aot("fleetwarm-shop", FLEETWARM_OPTIONS=f"{SEEDING} {metrics}"))
    eventually("the seeder has saved code", has_published, step=0)
    eventually("a pod gets it through the relay", has_come_through_the_relay)


os.umask(0o022)
run("mount", "-t", "tmpfs", "none", work)
network = Network()
network.add("builder")
api = ControlPlane(work)
kubelet = Kubelet(api, network, build_images(), work, limits_memory=False)
try:
    check_templates()
    install()
    saved = Saved(kubelet.images[image_name(home)], home, work)
    for step in check_opting_in, check_what_a_pod_gets, roll_out, expire, resize:
        step()
        saved.check(step.__name__)
    start_through(add_relays())
    saved.check("the relays")
except Exception as failure:
    sys.exit(kubelet.report(failure))
