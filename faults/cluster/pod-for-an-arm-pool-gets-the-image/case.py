import json
import subprocess
import sys
from pathlib import Path

from boxes import Network, image_name, installation, run
from kubelet import eventually
from kubernetes import ControlPlane

launcher, work = Path(sys.argv[1]).resolve(), Path(sys.argv[2])
home = installation(launcher)
HOSTS = [{"pool": "web", "kubernetes.io/arch": "amd64"}, {"pool": "thrifty", "kubernetes.io/arch": "arm64"}]


def admitted(pool):
    metadata = {"name": "shop", "annotations": {"fleetwarm/key-secret": "fleetwarm-shop"}}
    spec = {"containers": [{"name": "shop", "image": "shop"}], "nodeSelector": {"pool": pool}}
    pod = {"apiVersion": "v1", "kind": "Pod", "metadata": metadata, "spec": spec}
    done = api.call("kubectl create --dry-run=server -o json -f -", text=json.dumps(pod))
    return done.returncode == 0 and json.loads(done.stdout)["spec"]


def has_a_host(pool):
    selector = eventually("the pod is admitted", lambda: admitted(pool))["nodeSelector"]
    count = sum(selector.items() <= labels.items() for labels in HOSTS)
    print(f"== the hosts that fit {selector}\nexpected: 1\ngot:      {count}")
    return count == 1


def copies_nothing_elsewhere():
    """No Arm host is at hand, so this one calls itself i686."""
    script = ["setarch", "i686", "sh", home / "deploy/copy-agent.sh", work / "agent"]
    got = subprocess.run(script).returncode, list(work.glob("agent/*"))
    print(f"== the init container's status and files on another processor\nexpected: (0, [])\ngot:      {got}")
    return got == (0, [])


try:
    run("mount", "-t", "tmpfs", "none", work)
    Network()
    api = ControlPlane(work)
    api.must("helm install fleetwarm -n fleetwarm --create-namespace", home / "deploy/helm/fleetwarm")
    eventually("a pod opts in", lambda: image_name(home) in json.dumps(admitted("web")))
    assert has_a_host("web"), "the control, a pool of x86-64 hosts, failed"
    is_right = has_a_host("thrifty") and copies_nothing_elsewhere()
except Exception as failure:
    print("the case could not run:", repr(failure))
    sys.exit(2)
sys.exit(int(not is_right))
