import json
import sys
from pathlib import Path

from boxes import Network, installation, run
from kubelet import eventually
from kubernetes import ControlPlane

launcher, work = Path(sys.argv[1]).resolve(), Path(sys.argv[2])
home = installation(launcher)
OPT_IN = {"fleetwarm/key-secret": "fleetwarm-shop"}


def create(namespace, kind, name, spec, annotations, *options):
    thing = {"apiVersion": "v1", "kind": kind, "metadata": {"name": name, "annotations": annotations}, "spec": spec}
    return api.call(f"kubectl create -n {namespace} -o json -f -", *options, text=json.dumps(thing))


def pod(namespace, name, annotations, *options):
    size = {"cpu": "1", "memory": "1Gi"}
    spec = {"containers": [{"name": "shop", "image": "shop", "resources": {"requests": size, "limits": size}}]}
    return create(namespace, "Pod", name, spec, annotations, *options)


def is_admitted(title, *how):
    done = pod(*how)
    print(f"== {title}\nexpected: the pod is created\ngot:      {done.stderr.strip() or 'the pod is created'}")
    return done.returncode == 0


try:
    run("mount", "-t", "tmpfs", "none", work)
    Network()
    api = ControlPlane(work)
    for namespace in "fleetwarm", "free", "limited":
        api.must(f"kubectl create namespace {namespace}")
    api.must("helm install fleetwarm -n fleetwarm", home / "deploy/helm/fleetwarm")
    least = {"limits": [{"type": "Container", "min": {"memory": "64Mi"}}]}
    assert create("limited", "LimitRange", "least", least, {}).returncode == 0
    eventually(
        "the policy is in force", lambda: "LD_PRELOAD" in pod("free", "probe", OPT_IN, "--dry-run=server").stdout
    )
    eventually("the namespace is set up", lambda: api.get("limited", "serviceaccount/default"))
    assert is_admitted("control: the annotation, and no LimitRange", "free", "a", OPT_IN)
    assert is_admitted("control: the LimitRange, and no annotation", "limited", "b", {})
    is_right = is_admitted("both", "limited", "c", OPT_IN)
except Exception as failure:
    print("the case could not run:", repr(failure))
    sys.exit(2)
sys.exit(int(not is_right))
