import sys
from pathlib import Path

from boxes import Network, installation, run
from kubernetes import ControlPlane

launcher, work = Path(sys.argv[1]).resolve(), Path(sys.argv[2])
home = installation(launcher)


def passes(namespace):
    """There is no kubelet, so no pod starts."""
    options = "--create-namespace --set=annotation=false --wait --timeout=10s"
    done = api.call(f"helm install fleetwarm -n {namespace} {options}", home / "deploy/helm/fleetwarm")
    print(f"== {namespace}\nexpected: a timeout\ngot:      {done.stderr.strip() or 'it passes'}")
    return done.returncode == 0


try:
    run("mount", "-t", "tmpfs", "none", work)
    Network()
    api = ControlPlane(work)
    api.must("kubectl create namespace limited")
    api.must("kubectl create quota cores -n limited --hard=requests.cpu=50")
    assert not passes("control"), "the control failed"
    is_wrong = passes("limited")
except Exception as failure:
    print("the case could not run:", repr(failure))
    sys.exit(2)
sys.exit(int(is_wrong))
