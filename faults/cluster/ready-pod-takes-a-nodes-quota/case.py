import sys
from pathlib import Path

from boxes import Network, installation, run
from kubelet import eventually
from kubernetes import ControlPlane

launcher, work = Path(sys.argv[1]).resolve(), Path(sys.argv[2])
home = installation(launcher)


def admits_all_nodes(namespace, cores):
    def outcome():
        if api.get(namespace, "statefulset/fleetwarm")["status"].get("replicas") == 5:
            return "five nodes"
        events = api.get(namespace, "events").get("items", [])
        told = [event["message"] for event in events if event["involvedObject"]["kind"] == "StatefulSet"]
        return next((message for message in told if "exceeded quota" in message), None)

    api.must(f"kubectl create namespace {namespace}")
    api.must(f"kubectl create quota cores -n {namespace} --hard=requests.cpu={cores}")
    eventually("the quota counts", lambda: api.get(namespace, "quota/cores").get("status", {}).get("used"))
    eventually("the namespace is set up", lambda: api.get(namespace, "serviceaccount/default"))
    api.must(f"helm install fleetwarm -n {namespace} --set=annotation=false", home / "deploy/helm/fleetwarm")
    got = eventually("the nodes are admitted or refused", outcome)
    print(f"== a quota of {cores} cores\nexpected: five nodes\ngot:      {got}")
    return got == "five nodes"


try:
    run("mount", "-t", "tmpfs", "none", work)
    Network()
    api = ControlPlane(work)
    assert admits_all_nodes("control", 6), "the control failed"
    is_right = admits_all_nodes("tight", 5)
except Exception as failure:
    print("the case could not run:", repr(failure))
    sys.exit(2)
sys.exit(int(not is_right))
