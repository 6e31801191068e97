import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from boxes import Image, Network, image_name, installation, run
from kubelet import Kubelet, eventually, get
from kubernetes import ControlPlane

launcher, work = Path(sys.argv[1]).resolve(), Path(sys.argv[2])
home = installation(launcher)
chart = home / "deploy/helm/fleetwarm"
UPGRADE = "helm upgrade fleetwarm -n fleetwarm --reuse-values --set=nodes.count="
DONE = '{"status": {"phase": "Succeeded"}}'


def pod(prefix):
    return api.pods("fleetwarm", prefix)[0]


def members_after_a_change_of_mind(gets_a_host):
    """The fifth pod is pending, so the operator goes back to three nodes."""
    api.must(UPGRADE + "5", chart)
    fifth = pod("fleetwarm-4")
    leaving = [kubelet.start(pod("fleetwarm-add-")), kubelet.start(pod("fleetwarm-3"))]
    eventually("the Job waits for the fifth", lambda: "waiting for" in leaving[0].output())
    with ThreadPoolExecutor() as pool:
        shrink = pool.submit(api.must, UPGRADE + "3", chart)
        removal = kubelet.start(pod("fleetwarm-remove-"))
        left = api.get("fleetwarm", "pod/" + leaving[0].name)
        if not left or "deletionTimestamp" in left["metadata"]:
            leaving[0].stop()
        eventually("the removal has begun", lambda: "is no member" in removal.output(), step=0.05)
        if gets_a_host:
            leaving.append(kubelet.start(fifth))
        assert removal.process.wait() == 0, "the removal failed"
        api.must(f"kubectl patch pod {removal.name} -n fleetwarm --subresource=status --type=merge -p", DONE)
        shrink.result()
    for box in leaving:
        box.process.poll() is not None or box.stop()
        eventually(f"{box.name} is gone", lambda: not api.get("fleetwarm", "pod/" + box.name))
        run("rm", "-rf", *work.glob(box.name + "-*"))
    members = len(get(nodes[0], 7400, "/members").split())
    print(f"the removal's log:\n{removal.output()}the growth's log:\n{leaving[0].output()}")
    print(f"expected: 3 members, as the upgrade to 3 pods has passed\ngot:      {members} members", flush=True)
    return members


os.umask(0o022)
run("mount", "-t", "tmpfs", "none", work)
network = Network()
network.add("builder")
for i in range(7):
    network.add(f"fleetwarm-{i}", f"fleetwarm-{i}.fleetwarm", f"fleetwarm-{i}.fleetwarm.fleetwarm.svc")
api = ControlPlane(work)
images = {image_name(home): Image(work / "image", Path(os.environ["JAVA_HOME"]), network)}
kubelet = Kubelet(api, network, images, work, limits_memory=False)
try:
    run("cp", "-a", home, work / "distribution")
    run("rm", "-rf", work / "distribution/class-data")
    (work / "Dockerfile").write_text((home / "deploy/Dockerfile").read_text().replace("RUN ", "# "))  # Only saves time.
    images[image_name(home)].build(work / "Dockerfile", work / "distribution", {}, images)
    api.must("kubectl create namespace fleetwarm")
    run(home / "fleetwarm", "keygen", work / "fleet.key")
    api.must(f"kubectl create secret generic fleetwarm-key -n fleetwarm --from-file={work}/fleet.key")
    api.must("helm install fleetwarm -n fleetwarm --set=nodes.count=3", chart)
    nodes = [kubelet.start(pod(f"fleetwarm-{i}")) for i in range(3)]
    eventually("all are ready", lambda: all(get(node, 7400, "/ready") for node in nodes))
    print("== control: the fifth pod never gets a host", flush=True)
    assert members_after_a_change_of_mind(False) == 3, "the control failed"
    print("== it gets one while the removal runs", flush=True)
    is_right = members_after_a_change_of_mind(True) == 3
except Exception as failure:
    kubelet.report(failure)
    sys.exit(2)
sys.exit(int(not is_right))
