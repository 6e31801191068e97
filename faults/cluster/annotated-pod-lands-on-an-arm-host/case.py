import json
import sys
from pathlib import Path

from boxes import Network, image_name, installation, run
from kubelet import eventually
from kubernetes import ControlPlane

launcher, work = Path(sys.argv[1]).resolve(), Path(sys.argv[2])
home = installation(launcher)
ARCH = "kubernetes.io/arch"
WARM, PLAIN = "it has our image, and runs only on x86-64", "it is unchanged"


def fate(spec):
    if image_name(home) not in json.dumps(spec):
        return PLAIN
    return WARM if spec.get("nodeSelector", {}).get(ARCH) == "amd64" else "it has our image, on any host"


def admitted(**spec):
    metadata = {"name": "shop", "annotations": {"fleetwarm/key-secret": "fleetwarm-shop"}}
    spec["containers"] = [{"name": "shop", "image": "shop"}]
    pod = {"apiVersion": "v1", "kind": "Pod", "metadata": metadata, "spec": spec}
    return json.loads(api.must("kubectl create --dry-run=server -o json -f -", text=json.dumps(pod)))["spec"]


def any_of(*rules):
    terms = [{"matchExpressions": [{"key": key, "operator": how, "values": values}]} for key, how, *values in rules]
    required = {"requiredDuringSchedulingIgnoredDuringExecution": {"nodeSelectorTerms": terms}}
    return {"affinity": {"nodeAffinity": required}}


def check(title, expected, got):
    print(f"== {title}\nexpected: {expected}\ngot:      {got}")
    results.append(got == expected)


results = []
try:
    run("mount", "-t", "tmpfs", "none", work)
    Network()
    api = ControlPlane(work)
    api.must(
        "helm install fleetwarm -n fleetwarm --create-namespace --set=imageHasArm=false", home / "deploy/helm/fleetwarm"
    )
    eventually("the namespace is set up", lambda: api.get("default", "serviceaccount/default"))
    eventually("control: a pod for x86-64 opts in", lambda: fate(admitted(nodeSelector={ARCH: "amd64"})) == WARM)
    for spec, expected in [
        ({}, WARM),
        ({"nodeSelector": {ARCH: "arm64"}}, PLAIN),
        (any_of((ARCH, "In", "arm64")), PLAIN),
        (any_of((ARCH, "NotIn", "amd64")), PLAIN),
        (any_of((ARCH, "In", "arm64", "amd64")), WARM),
        (any_of((ARCH, "In", "arm64"), ("pool", "In", "web")), WARM),
    ]:
        check(spec, expected, fate(admitted(**spec)))
    check("its own selector", {"pool": "web", ARCH: "amd64"}, admitted(nodeSelector={"pool": "web"})["nodeSelector"])
    check("a node", WARM, fate(api.pods("fleetwarm", "fleetwarm-0")[0]["spec"]))
except Exception as failure:
    print("the case could not run:", repr(failure))
    sys.exit(2)
sys.exit(int(not all(results)))
