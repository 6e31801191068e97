import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from boxes import Network, run
from kubernetes import ControlPlane

launcher, work = Path(sys.argv[1]).resolve(), Path(sys.argv[2])
home = launcher.parent / "target/fleetwarm" if (launcher.parent / "pom.xml").exists() else launcher.parent


def passes(namespace, chart):
    """There is no kubelet, so no pod starts."""
    options = "--create-namespace --set=annotation=false --wait --timeout=10s"
    done = api.call(f"helm install fleetwarm -n {namespace} {options}", chart)
    print(f"== {namespace}\nexpected: a timeout\ngot:      {done.stderr.strip() or 'it passes'}")
    return done.returncode == 0


def ends_once_ready():
    """helm-chart-rolls-out runs that pod's probe against real nodes."""
    install = "helm install fleetwarm -n ready --create-namespace --set=annotation=false --wait"
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(api.call, install, home / "deploy/helm/fleetwarm")
        name = api.pods("ready", "fleetwarm-ready-")[0]["metadata"]["name"]
        ready = '{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}}'
        api.must(f"kubectl patch pod {name} -n ready --subresource=status --type=merge -p", ready)
        done = waiting.result()
    print(f"== once a node is ready\nexpected: it passes\ngot:      {done.stderr.strip() or 'it passes'}")
    return done.returncode == 0


try:
    run("mount", "-t", "tmpfs", "none", work)
    Network()
    api = ControlPlane(work)
    run("cp", "-a", home / "deploy/helm/fleetwarm", work / "rolling")
    nodes = work / "rolling/templates/nodes.yaml"
    nodes.write_text(nodes.read_text().replace("OnDelete", "RollingUpdate"))
    assert not passes("control-with-rolling-updates", work / "rolling"), "the control failed"
    is_wrong = passes("chart", home / "deploy/helm/fleetwarm") or not ends_once_ready()
except Exception as failure:
    print("the case could not run:", repr(failure))
    sys.exit(2)
sys.exit(int(is_wrong))
