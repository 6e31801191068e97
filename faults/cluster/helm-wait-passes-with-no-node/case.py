import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from boxes import Network, image_name, installation, run
from kubelet import eventually
from kubernetes import ControlPlane

launcher, work = Path(sys.argv[1]).resolve(), Path(sys.argv[2])
home = installation(launcher)
chart = home / "deploy/helm/fleetwarm"


def passes(namespace, chart):
    """There is no kubelet, so no pod starts."""
    options = "--create-namespace --set=annotation=false --wait --timeout=10s"
    done = api.call(f"helm upgrade --install fleetwarm -n {namespace} {options}", chart)
    print(f"== {namespace}\nexpected: a timeout\ngot:      {done.stderr.strip() or 'it passes'}")
    return done.returncode == 0


def ends_once_ready():
    install = "helm install fleetwarm -n ready --create-namespace --set=annotation=false --wait"
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(api.call, install, chart)
        set_ready(api.pods("ready", "fleetwarm-", count=5))
        done = waiting.result()
    print(f"== once the nodes are ready\nexpected: it passes\ngot:      {done.stderr.strip() or 'it passes'}")
    return done.returncode == 0


def set_ready(pods):
    ready = '{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}}'
    for pod in pods:
        api.must(f"kubectl patch pod {pod['metadata']['name']} -n ready --subresource=status --type=merge -p", ready)


def only_a_deleted_pod_changes(namespace, command, image):
    def has_seen_it():
        nodes = api.get(namespace, "statefulset/fleetwarm")
        return nodes["status"]["observedGeneration"] == nodes["metadata"]["generation"]

    before = [api.pods(namespace, f"fleetwarm-{i}")[0] for i in range(5)]
    api.must(command)
    eventually("the controller has seen the change", has_seen_it)
    api.must(f"kubectl delete pod fleetwarm-0 -n {namespace}")
    new = eventually("it is back", lambda: api.get(namespace, "pod/fleetwarm-0"))["spec"]["containers"][0]["image"]
    after = {pod["metadata"]["uid"] for pod in api.get(namespace, "pods")["items"]}
    kept = sum(pod["metadata"]["uid"] in after for pod in before)
    print(f"== {command}\nexpected: {image}, and 4 pods as they were\ngot:      {new}, and {kept}")
    return (new, kept) == (image, 4)


try:
    run("mount", "-t", "tmpfs", "none", work)
    Network()
    api = ControlPlane(work)
    run("cp", "-a", chart, work / "rolling")
    nodes = work / "rolling/templates/nodes.yaml"
    nodes.write_text(nodes.read_text().replace("OnDelete", "RollingUpdate"))
    assert not passes("control-with-rolling-updates", work / "rolling"), "the control failed"
    upgrade = f"helm upgrade fleetwarm {chart} --reuse-values --set=image=fleetwarm:next -n "
    is_wrong = (
        passes("chart", chart)
        or passes("chart", chart)  # As a pipeline tries again.
        or not ends_once_ready()
        or not only_a_deleted_pod_changes("ready", upgrade + "ready", "fleetwarm:next")
        or not only_a_deleted_pod_changes("ready", "helm rollback fleetwarm 1 -n ready", image_name(home))
        or not only_a_deleted_pod_changes("chart", upgrade + "chart", "fleetwarm:next")
    )
except Exception as failure:
    print("the case could not run:", repr(failure))
    sys.exit(2)
sys.exit(int(is_wrong))
