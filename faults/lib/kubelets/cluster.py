"""A control plane with a scheduler and DNS, and three hosts with a real kubelet and one volume each."""

import json
import os
import subprocess
from pathlib import Path

from boxes import Network, run
from kubelet import eventually
from kubernetes import ADDRESS, ControlPlane

HOSTS = "host1", "host2", "host3"
GROUPS = Path("/run/groups")
CONTROLLERS = os.environ["CONTROLLERS"].split()


class Cluster(ControlPlane):
    def __init__(self, work):
        self.network, self.running = Network(), {}
        for controller in CONTROLLERS:
            option = controller.replace("systemd", "none,name=systemd")
            run("mount", "--mkdir", "-t", "cgroup", "-o", option, "none", GROUPS / controller)
        run("mount", "--mkdir", "-t", "tmpfs", "none", work / "etcd")
        super().__init__(work)
        self.start("kube-scheduler", f"--kubeconfig={work}/config", "--leader-elect=false", "--secure-port=0")
        # As kubeadm's, but it forwards nothing.
        records = f"kubernetes cluster.local in-addr.arpa {{\nkubeconfig {work}/config it\npods insecure\nttl 30\n}}"
        (work / "Corefile").write_text(f".:53 {{\nbind {ADDRESS}\nerrors\n{records}\ncache 30\n}}\n")
        self.start("coredns", "-conf", work / "Corefile")
        storage = {"provisioner": "kubernetes.io/no-provisioner", "volumeBindingMode": "WaitForFirstConsumer"}
        self.create("storage.k8s.io/v1", "StorageClass", "local", **storage)
        for host in HOSTS:
            self.add(host)
            self.boot(host)
        eventually("the hosts are ready", lambda: self.must("kubectl get nodes").count(" Ready") == len(HOSTS))

    def start(self, program, *arguments):
        more = {
            "kube-apiserver": ["--kubelet-preferred-address-types=InternalIP"],
            "kube-controller-manager": [f"--root-ca-file={self.certificate}", "--flex-volume-plugin-dir=/run/flex"],
        }
        super().start(program, *arguments, *more.get(program, []))

    def create(self, version, kind, name, namespace="default", **rest):
        manifest = {"apiVersion": version, "kind": kind, "metadata": {"name": name}} | rest
        self.must(f"kubectl create -n {namespace} -f -", text=json.dumps(manifest))

    def add(self, host):
        self.network.add(host)
        run("ip", "route", "add", f"203.0.113.{64 * int(host[-1])}/26", "via", self.network.hosts[host])
        run("ip", "-n", host, "route", "add", "default", "via", ADDRESS)
        # The switch's namespace routes between the hosts' pods.
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        here = {"matchExpressions": [{"key": "kubernetes.io/hostname", "operator": "In", "values": [host]}]}
        disk = {"capacity": {"storage": "40Gi"}, "accessModes": ["ReadWriteOnce"], "storageClassName": "local"}
        disk |= {"local": {"path": "/var/lib/disk"}, "nodeAffinity": {"required": {"nodeSelectorTerms": [here]}}}
        self.create("v1", "PersistentVolume", host, spec=disk)

    def boot(self, host):
        def join_groups():
            for controller in CONTROLLERS:
                (GROUPS / controller / host).mkdir(exist_ok=True)
                (GROUPS / controller / host / "cgroup.procs").write_text("0")

        apart = "unshare --mount --uts --ipc --cgroup --pid --fork --kill-child --mount-proc".split()
        command = ["nsenter", f"--net=/run/netns/{host}", *apart, "./host.sh", host[-1]]
        self.running[host] = subprocess.Popen(command, preexec_fn=join_groups)

    def lose(self, host):
        """Ends all its processes at once, with no word to their peers, and empties its volume."""
        run("ip", "-n", host, "route", "add", "blackhole", "203.0.113.0/24")
        self.running[host].kill()
        eventually(f"{host} has ended", lambda: not any(f.read_text() for f in (GROUPS / "pids" / host).rglob("tasks")))
        run("find", self.work / host / "lib/disk", "-mindepth", "1", "-delete")

    def bring_back(self, host):
        run("ip", "-n", host, "route", "delete", "blackhole", "203.0.113.0/24")
        self.boot(host)

    def group_file(self, pod, name):
        """Reads a file in the control group of the pod's first container."""
        container = pod["status"]["containerStatuses"][0]["containerID"].rpartition("/")[2]
        return (next((GROUPS / name.partition(".")[0]).rglob(container)) / name).read_text()
