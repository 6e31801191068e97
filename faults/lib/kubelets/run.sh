#!/bin/bash
# Takes the Helm chart through story.py on three real kubelets. It needs root, control groups of version 1 and KUBERNETES_BIN.
# Usage: run.sh LAUNCHER. Exits with 1 if a promise broke, and 2 if it could not run. After a failure the logs are kept.
# The cluster runs as an unprivileged user, in namespaces with no route out, and sees only control groups made for it.
set -eu
here=$(cd "$(dirname "$0")" && pwd)
home=$(dirname "$(realpath "${1:?usage: run.sh FLEETWARM_LAUNCHER}")")
programs=${XDG_CACHE_HOME:-$HOME/.cache}/fleetwarm-tests/kubelets
controllers="cpu cpuacct cpuset memory devices freezer blkio pids systemd" user=1000000 groups=() cluster=

cannot() {
  echo "the rig could not run: $1"
  exit 2
}

clean_up() {
  status=$?
  [ -z "$cluster" ] || kill -KILL "$cluster" 2>/dev/null || true
  for group in "${groups[@]}"; do
    while find "$group" -name tasks -exec cat {} + | grep -q .; do sleep 0.2; done
    find "$group" -depth -type d -delete
  done
  rm -rf "${work:?}"/{bin,lib,images,roots,host?/lib}
  if [ $status = 1 ]; then echo "the logs are in $work"; else rm -r "$work"; fi
}

# Makes a group for the cluster beneath this script's own, for each controller.
make_groups() {
  for controller in $controllers; do
    own=$(sed -n "s/^[0-9]*:\(name=\)\?$controller://p" /proc/self/cgroup)
    group=/sys/fs/cgroup/$controller$own/${work##*/}
    { [ -n "$own" ] && mkdir "$group"; } || cannot "it cannot make a control group of version 1 for $controller"
    groups+=("$group")
    if [ "$controller" = cpuset ]; then
      echo 1 >"$group/cgroup.clone_children"
      for file in cpuset.cpus cpuset.mems; do cat "$group/../$file" >"$group/$file"; done
    fi
    chown $user:$user "$group" "$group"/{tasks,cgroup.procs}
  done
}

[ "$(id -u)" = 0 ] || cannot "it needs root"
[ -x "${KUBERNETES_BIN-}/kubelet" ] || cannot "KUBERNETES_BIN must name a folder with helm, etcd and Kubernetes' programs"
as_user=(setpriv "--reuid=$user" "--regid=$user" --clear-groups unshare --user)
"${as_user[@]}" true || cannot "the machine allows no user namespace"
if [ -e "$home/pom.xml" ]; then
  "$1" --help >/dev/null
  home=$home/target/fleetwarm
fi
umask 022
work=$(mktemp -d -t fleetwarm-kubelets.XXXXXX)
trap clean_up EXIT
make_groups
"$here/programs.sh" "$programs" || cannot "its programs could not be fetched"

cd "$work"
cp -a "$programs"/{bin,lib} .
cp "$KUBERNETES_BIN"/{etcd,helm,kubectl,kubelet,kube-{apiserver,controller-manager,scheduler,proxy}} bin
cp "$here"/{*.py,host.sh} "$here"/../boxes/*.py .
cp -a "$home/deploy/helm/fleetwarm" chart
"$here/images.sh" "$home" "$programs/base" "$here/../boxes"
"$home/fleetwarm" keygen fleet.key
chown -R $user:$user .

(
  for group in "${groups[@]}"; do echo $BASHPID >"$group/cgroup.procs"; done
  exec "${as_user[@]}" sh -c 'until grep -q . /proc/self/gid_map; do sleep 0.1; done; exec "$@"' sh \
    env -i PATH="$work/bin:/usr/bin:/usr/sbin" KUBERNETES_BIN="$work/bin" CONTROLLERS="$controllers" GOMAXPROCS=2 \
    unshare --net --mount --pid --cgroup --ipc --uts --fork --kill-child --mount-proc timeout 1800 python3 -Bu story.py
) </dev/null &
cluster=$!
while [ "$(readlink /proc/$cluster/ns/user)" = "$(readlink /proc/self/ns/user)" ]; do sleep 0.1; done
for map in uid_map gid_map; do echo "0 $user 65536" >/proc/$cluster/$map; done
wait $cluster || exit 1
cluster=
