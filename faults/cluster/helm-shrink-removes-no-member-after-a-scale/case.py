import json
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


def run_pods():
    """Starts new pods, stops deleted ones, and reports Jobs' ends. Tells whether all Jobs have ended."""
    pods = {pod["metadata"]["uid"]: pod for pod in api.get("fleetwarm", "pods").get("items", [])}
    for uid in set(boxes) - set(pods):
        box = boxes.pop(uid)
        box.process.poll() is not None or box.stop()
    for uid, pod in pods.items():
        if uid not in boxes:
            boxes[uid] = kubelet.start(pod)
        elif (status := boxes[uid].process.poll()) is not None and not boxes[uid].ports:
            phase = json.dumps({"status": {"phase": "Failed" if status else "Succeeded"}})
            name = pod["metadata"]["name"]
            api.call(f"kubectl patch pod {name} -n fleetwarm --subresource=status --type=merge -p", phase)
    return all(job["status"].get("conditions") for job in api.get("fleetwarm", "jobs").get("items", []))


def nodes():
    return sorted((box for box in boxes.values() if box.ports), key=lambda box: box.name)


def settle(count):
    def is_settled():
        return run_pods() and len(nodes()) == count and all(get(node, 7400, "/ready") for node in nodes())

    eventually(f"{count} pods are ready, and no Job runs", is_settled, step=1)


def shrink(count):
    """Gives the number of members afterwards, or None if Helm fails."""
    with ThreadPoolExecutor() as pool:
        words = f"helm upgrade fleetwarm -n fleetwarm --reuse-values --set=nodes.count={count}"
        upgrade = pool.submit(api.call, words, chart)
        eventually("Helm has ended", lambda: (run_pods(), upgrade.done())[1], step=1)
    if upgrade.result().returncode != 0:
        print(upgrade.result().stderr.strip())
        return None
    settle(count)
    return len(eventually("a node tells its members", lambda: get(nodes()[0], 7400, "/members")).split())


os.umask(0o022)
run("mount", "-t", "tmpfs", "none", work)
network = Network()
network.add("builder")
for i in range(7):
    network.add(f"fleetwarm-{i}", f"fleetwarm-{i}.fleetwarm", f"fleetwarm-{i}.fleetwarm.fleetwarm.svc")
api = ControlPlane(work)
images = {image_name(home): Image(work / "image", Path(os.environ["JAVA_HOME"]), network)}
kubelet, boxes = Kubelet(api, network, images, work, limits_memory=False), {}
try:
    run("cp", "-a", home, work / "distribution")
    run("rm", "-rf", work / "distribution/class-data")
    (work / "Dockerfile").write_text((home / "deploy/Dockerfile").read_text().replace("RUN ", "# "))  # Only saves time.
    images[image_name(home)].build(work / "Dockerfile", work / "distribution", {}, images)
    api.must("kubectl create namespace fleetwarm")
    run(home / "fleetwarm", "keygen", work / "fleet.key")
    api.must(f"kubectl create secret generic fleetwarm-key -n fleetwarm --from-file={work}/fleet.key")
    api.must("helm install fleetwarm -n fleetwarm --set=nodes.count=7", chart)
    settle(7)
    print("== control: from seven to five by Helm alone", flush=True)
    assert shrink(5) == 5, "the control failed"
    print("== to three by kubectl scale, and then by Helm", flush=True)
    api.must("kubectl scale statefulset fleetwarm -n fleetwarm --replicas=3")
    settle(3)
    members = shrink(3)
except Exception as failure:
    kubelet.report(failure)
    sys.exit(2)
print(f"expected: 3 members, or Helm fails\ngot:      {f'exit 0, and {members} members' if members else 'Helm fails'}")
sys.exit(int(members not in (3, None)))
