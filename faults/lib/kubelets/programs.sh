#!/bin/sh
# programs.sh FOLDER: unpacks a container runtime, a cluster's DNS and a base image there, once. It installs nothing.
set -eu
to=$1
[ ! -e "$to/ready" ] || exit 0

# unpack TREE SUITE PACKAGE...: with all that they depend on, by an apt that has a state of its own.
unpack() {
  tree=$to/$1 state=$to/apt/$1 suite=$2
  shift 2
  mkdir -p "$state/lists/partial" "$state/archives/partial" "$state/none"
  mirror=$(awk '/^URIs:/ {print $2; exit}' /etc/apt/sources.list.d/debian.sources)
  echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror $suite main" >"$state/sources.list"
  : >"$state/status"
  for step in update "--download-only install $*"; do
    # shellcheck disable=SC2086
    apt-get -qq -o Dir::State="$state" -o Dir::State::status="$state/status" -o Dir::Cache="$state" -o Dir::Log="$state" \
      -o Dir::Etc::sourcelist="$state/sources.list" -o Dir::Etc::sourceparts="$state/none" \
      -o APT::Sandbox::User=root -o APT::Install-Recommends=0 $step
  done
  for folder in bin sbin lib lib64; do
    mkdir -p "$tree/usr/$folder"
    ln -sfn "usr/$folder" "$tree/$folder"
  done
  for package in "$state"/archives/*.deb; do
    dpkg-deb --fsys-tarfile "$package" | tar -x --keep-directory-symlink --exclude=./usr/share/doc -C "$tree"
  done
}

unpack runtime trixie containerd containernetworking-plugins
unpack tools bookworm runc nftables
unpack base bookworm dash bash coreutils findutils grep sed mawk base-files base-passwd openjdk-17-jre-headless
ln -sf mawk "$to/base/usr/bin/awk"
cp "$to/base/usr/share/base-passwd/passwd.master" "$to/base/etc/passwd"
micromamba create -q -y -p "$to/dns" -c conda-forge coredns

mkdir -p "$to/bin" "$to/lib"
cp "$to"/runtime/usr/bin/containerd* "$to/runtime/usr/bin/ctr" "$to/tools/usr/sbin/runc" "$to/tools/usr/sbin/nft" "$to/dns/bin/coredns" "$to/bin"
for plugin in ptp host-local loopback; do cp "$to/runtime/usr/lib/cni/$plugin" "$to/bin"; done
for library in nft jansson xtables mnl edit; do cp -P "$to/tools/usr/lib/x86_64-linux-gnu/lib$library"* "$to/lib"; done
rm -r "$to/apt" "$to/runtime" "$to/tools" "$to/dns"
touch "$to/ready"
