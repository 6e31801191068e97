"""Follows docs/kubernetes.md and the runbook. After each step, all saved entries are there and a new pod is warm."""

import json
import re
import subprocess
import time
from pathlib import Path

from cluster import Cluster
from kubelet import eventually, web

NODES = "fleetwarm-0", "fleetwarm-1", "fleetwarm-2"
ANSWER = str(sum((item * 31 + i) % 97 for item in range(100) for i in range(1000)))
LIMITS = {"cpu": "1", "memory": "384Mi"}


def is_ready(pod):
    conditions = {condition["type"]: condition["status"] for condition in pod.get("status", {}).get("conditions", [])}
    return conditions.get("Ready") == "True" and "deletionTimestamp" not in pod["metadata"]


def ready_pods(namespace, selector):
    pods = api.get(namespace, f"pods {selector}").get("items", [])
    return {pod["metadata"]["name"]: pod for pod in pods if is_ready(pod)}


def ready_nodes():
    return ready_pods("fleetwarm", "-l app.kubernetes.io/name=fleetwarm")


def shops():
    return ready_pods("production", "-l app=shop")


def on_a_node(*command):
    pod = next(name for name, pod in ready_nodes().items() if pod["spec"]["nodeName"] != "host3")
    cache = "FLEETWARM_CACHE=" + ",".join(f"{node}.fleetwarm:7400" for node in NODES)
    return api.must(
        f"kubectl exec -n fleetwarm {pod} -- env {cache} FLEETWARM_KEY_FILE=/etc/fleetwarm/fleet.key", *command
    )


def fetch(pod, port, path):
    return web.open(f"http://{pod['status']['podIP']}:{port}{path}", timeout=30).read().decode()


def drive(pod):
    assert {fetch(pod, 8080, "/") for _ in range(50)} == {ANSWER}, f"{pod['metadata']['name']} answers wrongly"


def metric_after_traffic(pod, name):
    drive(pod)
    [port] = [port["containerPort"] for port in pod["spec"]["containers"][0]["ports"] if port["name"] == "fleetwarm"]
    found = re.search(rf"^fleetwarm_instance_{name}\S* (\S+)", fetch(pod, port, "/metrics"), re.M)
    return float(found[1]) if found else 0


def add_warm_pod():
    before = shops()
    api.must(f"kubectl scale -n production deployment/shop --replicas={len(before) + 1}")
    [name] = eventually("a new pod serves", lambda: shops().keys() - before.keys(), step=1)
    pod = shops()[name]
    eventually("it runs shared code", lambda: metric_after_traffic(pod, "installed_from_cache") >= 20)
    count = metric_after_traffic(pod, "installed_from_cache")
    print(f"{name} on {pod['spec']['nodeName']} has installed {count:.0f} methods")
    for each in shops().values():
        assert each["status"]["containerStatuses"][0]["restartCount"] == 0, f"{each['metadata']['name']} has crashed"


def evict(name):
    eviction = json.dumps({"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}})
    done = api.call(f"kubectl create --raw /api/v1/namespaces/fleetwarm/pods/{name}/eviction -f -", text=eviction)
    assert done.returncode == 0 or "disruption budget" in done.stderr, done.stderr
    return done.returncode == 0


def evict_all(image):
    def is_granted(name):
        granted = evict(name)
        assert len(ready_nodes()) >= 2, "the disruption budget let two nodes go"
        drive(serving)
        return granted

    serving = next(iter(shops().values()))
    for name in reversed(NODES):
        eventually(f"{name} is evicted", lambda: is_granted(name), step=1)
    eventually("all nodes are ready", lambda: len(ready_nodes()) == 3, step=1)
    images = [pod["spec"]["containers"][0]["image"] for pod in ready_nodes().values()]
    assert images == [image] * 3, f"the nodes run {images}"


def install():
    for namespace in "fleetwarm", "production":
        api.must(f"kubectl create namespace {namespace}")
    api.must("kubectl label namespace fleetwarm production pod-security.kubernetes.io/enforce=restricted")
    api.must("kubectl create secret generic fleetwarm-key -n fleetwarm --from-file=fleet.key")
    values = "--set=image=fleetwarm:1,nodes.count=3,nodes.storageClassName=local,keys.kubectlImage=kubectl:1"
    services = '--set-json=keys.services=[{"name":"shop","namespace":"production"}]'
    api.must("helm install fleetwarm chart -n fleetwarm --wait", values, services)
    assert len(ready_nodes()) == 3, "helm did not wait for the nodes"
    assert int(api.group_file(ready_nodes()[NODES[0]], "memory.limit_in_bytes")) == 1536 << 20
    api.must("kubectl wait -n fleetwarm --for=condition=Complete job --all --timeout=300s")


def roll_out():
    security = {"runAsNonRoot": True, "allowPrivilegeEscalation": False, "readOnlyRootFilesystem": True}
    security |= {"capabilities": {"drop": ["ALL"]}, "seccompProfile": {"type": "RuntimeDefault"}}
    shop = {"name": "shop", "image": "shop:1", "securityContext": security, "resources": {"limits": LIMITS}}
    shop["readinessProbe"] = {"httpGet": {"path": "/", "port": 8080}, "periodSeconds": 1, "timeoutSeconds": 30}
    metadata = {"labels": {"app": "shop"}, "annotations": {"fleetwarm/key-secret": "fleetwarm-shop"}}
    template = {"metadata": metadata, "spec": {"containers": [shop]}}
    spec = {"replicas": 2, "selector": {"matchLabels": {"app": "shop"}}, "template": template}
    api.create("apps/v1", "Deployment", "shop", "production", spec=spec)
    eventually("two pods serve", lambda: len(shops()) == 2, step=1)
    pods = list(shops().values())
    assert int(api.group_file(pods[0], "memory.limit_in_bytes")) == 384 << 20
    assert api.group_file(pods[0], "cpu.cfs_quota_us") == api.group_file(pods[0], "cpu.cfs_period_us")
    eventually("they have seeded", lambda: sum(metric_after_traffic(pod, "published_saved") for pod in pods) >= 200)
    status = on_a_node("/opt/fleetwarm/fleetwarm", "status")
    print(status)
    assert "shop:1" in status, "the build is not named after the image"


def lose_host():
    api.lose("host3")
    allowed = "kubectl get -n fleetwarm pdb/fleetwarm -o jsonpath={.status.disruptionsAllowed}"
    eventually("Kubernetes sees the loss", lambda: len(ready_nodes()) == 2 and api.must(allowed) == "0", step=1)
    assert not evict(next(iter(ready_nodes()))), "the disruption budget let a second node go"
    # Kubernetes would replace the service's pods on that host only after five minutes.
    api.must("kubectl delete pods -n production --force --field-selector=spec.nodeName=host3")
    eventually("the service is whole", lambda: len(shops()) == 3, step=1)


def bring_host_back():
    api.bring_back("host3")
    eventually("its node has refilled its volume", lambda: len(ready_nodes()) == 3, step=1)


def upgrade():
    before = {pod["metadata"]["uid"] for pod in ready_nodes().values()}
    api.must("helm upgrade fleetwarm chart -n fleetwarm --reuse-values --set=image=fleetwarm:2 --wait")
    assert {pod["metadata"]["uid"] for pod in ready_nodes().values()} == before, "helm restarted a node"
    evict_all("fleetwarm:2")


def roll_back():
    api.must("helm rollback fleetwarm 1 -n fleetwarm --wait")
    evict_all("fleetwarm:1")


api = Cluster(Path.cwd())
try:
    for number, step in enumerate([install, roll_out, lose_host, bring_host_back, upgrade, roll_back]):
        start = time.monotonic()
        step()
        on_a_node("java", "-Xmx64m", "-cp", "/saved:/opt/fleetwarm/lib/tools/*", "Saved", str(number))
        if step is not install:
            add_warm_pod()
        print(f"== {step.__name__} passed in {time.monotonic() - start:.0f} s")
    print(f"the cluster used {int(Path('/run/groups/cpuacct/cpuacct.usage').read_text()) / 1e9:.0f} s of CPU")
except Exception:
    subprocess.run("kubectl get pods -A -o wide; kubectl get events -A | tail -30", shell=True)
    raise
