import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from boxes import Network, installation, run
from kubelet import eventually
from kubernetes import ControlPlane

launcher, work = Path(sys.argv[1]).resolve(), Path(sys.argv[2])
home = installation(launcher)
chart = home / "deploy/helm/fleetwarm"
READY = '{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}}'
SLOW_TO_END = '{"metadata": {"finalizers": ["example.com/slow"]}}'


def upgrade(count):
    api.must(f"helm upgrade fleetwarm -n cache --reuse-values --set=nodes.count={count}", chart)


try:
    run("mount", "-t", "tmpfs", "none", work)
    Network()
    api = ControlPlane(work)
    api.must("helm install fleetwarm -n cache --create-namespace --set=annotation=false,nodes.count=5", chart)
    for i in range(5):
        api.pods("cache", f"fleetwarm-{i}")
        api.must(f"kubectl patch pod fleetwarm-{i} -n cache --type=merge -p", SLOW_TO_END)
        api.must(f"kubectl patch pod fleetwarm-{i} -n cache --subresource=status --type=merge -p", READY)
    eventually("all are ready", lambda: api.get("cache", "sts/fleetwarm")["status"].get("readyReplicas") == 5)
    with ThreadPoolExecutor() as pool:
        shrink = pool.submit(upgrade, 3)
        pod = api.pods("cache", "fleetwarm-remove-")[0]["metadata"]["name"]
        done = '{"status": {"phase": "Succeeded"}}'
        api.must(f"kubectl patch pod {pod} -n cache --subresource=status --type=merge -p", done)
        shrink.result()
    upgrade(5)
    adds = bool(api.get("cache", "job/fleetwarm-add-3"))
    print(f"expected: a Job adds the nodes\ngot:      {'a' if adds else 'no'} Job adds the nodes")
except Exception as failure:
    print("the case could not run:", repr(failure))
    sys.exit(2)
sys.exit(int(not adds))
