#!/bin/bash
# host.sh NUMBER: the first process of one host, which runs containerd, a kubelet and kube-proxy. cluster.py starts it.
set -eu
number=$1 work=$PWD
hostname "host$number"
umount /run/groups/*
mount -t tmpfs none /run
mount -t sysfs -o ro none /sys
mount -t tmpfs none /sys/fs/cgroup
for controller in $CONTROLLERS; do
  mkdir "/sys/fs/cgroup/$controller"
  mount -t cgroup -o "${controller/systemd/none,name=systemd}" none "/sys/fs/cgroup/$controller"
done
mkdir -p "host$number"/{lib/disk,log,net.d}
cd "host$number"
mount --bind lib /var/lib
mount --bind log /var/log
mount --make-rshared /
# This setting belongs to the host's network namespace.
echo 1 >/proc/sys/net/ipv4/ip_forward

cat >net.d/10-pods.conf <<END
{"cniVersion": "1.0.0", "name": "pods", "type": "ptp",
 "ipam": {"type": "host-local", "subnet": "203.0.113.$((64 * number))/26", "routes": [{"dst": "0.0.0.0/0"}]}}
END
cat >containerd.toml <<END
version = 2
disabled_plugins = ["io.containerd.internal.v1.opt"]
[plugins."io.containerd.grpc.v1.cri"]
  sandbox_image = "pause:1"
  disable_apparmor = true
  restrict_oom_score_adj = true
  cni = {bin_dir = "$work/bin", conf_dir = "$PWD/net.d"}
END
cat >kubelet.yaml <<END
apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
featureGates: {KubeletInUserNamespace: true}
failSwapOn: false
makeIPTablesUtilChains: false
resolvConf: ""
clusterDNS: [192.0.2.1]
clusterDomain: cluster.local
volumePluginDir: /run/flex
imageGCHighThresholdPercent: 100
evictionHard: {memory.available: 100Mi}
authentication: {anonymous: {enabled: true}, webhook: {enabled: false}}
authorization: {mode: AlwaysAllow}
END

containerd --config containerd.toml 2>>containerd.log &
until ctr version >/dev/null 2>&1; do sleep 0.5; done
if [ ! -e imported ]; then
  for image in "$work"/images/*.tar; do ctr -n k8s.io images import "$image" >>imported; done
fi
kubelet --config kubelet.yaml --kubeconfig "$KUBECONFIG" --node-ip "192.0.2.$((9 + number))" 2>>kubelet.log &
# With these zeros it leaves the kernel's settings alone.
LD_LIBRARY_PATH=$work/lib kube-proxy --kubeconfig "$KUBECONFIG" --proxy-mode nftables --cluster-cidr 203.0.113.0/24 --oom-score-adj 0 \
  --conntrack-max-per-core 0 --conntrack-tcp-timeout-established 0 --conntrack-tcp-timeout-close-wait 0 2>>kube-proxy.log &
wait
