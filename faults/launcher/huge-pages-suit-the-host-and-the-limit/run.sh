#!/bin/sh
# A service gets huge pages against its own option or where they could harm it, or none where they would help.
# The host's settings and the control group are files in a mount namespace, so any host will do.
. "$(dirname "$0")/../../lib/common.sh"
unshare -rm true || broken "it needs user namespaces"
compile classes "$here/Pages.java"
mkdir -p mm/transparent_hugepage group/pod/app group/memory/old
thp=mm/transparent_hugepage
echo 2097152 >$thp/hpage_pmd_size

usual_host() {
  echo 'always [madvise] never' >$thp/enabled
  echo 'always defer defer+madvise [madvise] never' >$thp/defrag
  echo 'Node 0, zone   Normal 9 9 9 9 9 9 9 9 9 512 256' >buddyinfo
  echo '0::/pod/app' >cgroup
  echo max >group/pod/app/memory.max
  echo max >group/pod/memory.max
}

# The JVM would need more of the group's files, so it sees no mounts.
on_host() {
  # shellcheck disable=SC2016
  unshare -rm sh -c 'mount --bind mm /sys/kernel/mm && mount --bind buddyinfo /proc/buddyinfo &&
    mount --bind group /sys/fs/cgroup && mount --bind cgroup /proc/$$/cgroup &&
    mount --bind /dev/null /proc/$$/mountinfo && exec "$@"' sh "$launcher" "$@"
}

# gets PAGES TITLE OPTION...: the host is the usual one again afterwards.
gets() {
  echo "$1" >expected
  title=$2
  shift 2
  on_host java --stats stats.json -- "$@" -cp classes Pages >got 2>got.err
  grep 'plain java' got.err >>got
  compare "$title"
  usual_host
}
build() { grep -o '"fingerprint": "[0-9a-f]*"' stats.json; }

usual_host
gets huge 'a small heap, and no limit' -XX:+UseG1GC -Xmx256m
build >with
gets 'small, as given' 'its own option' -XX:+UseG1GC -Xmx256m -XX:-UseTransparentHugePages
build >without
cp with expected && cp without got && compare 'the builds with them and without'
grep -q '[1-9a-f]\{2\}' with || broken "no fingerprint: $(cat stats.json)"
export JAVA_TOOL_OPTIONS=-XX:-UseTransparentHugePages
gets 'small, as given' 'its own option, which the JVM reads before ours' -Xmx256m
unset JAVA_TOOL_OPTIONS

never_waits() { echo 'always [defer] defer+madvise madvise never' >$thp/defrag; }
never_waits
gets huge 'the usual heap' -XX:+UseSerialGC
never_waits
gets huge 'half of the host, with few direct buffers' -XX:+UseSerialGC -XX:MaxRAMPercentage=50 -XX:MaxDirectMemorySize=10m
never_waits
gets small 'half of the host, with as much for direct buffers' -XX:+UseSerialGC -XX:MaxRAMPercentage=50
gets small 'more for direct buffers than the host has' -Xmx256m -XX:MaxDirectMemorySize=100000g
echo $((1 << 30)) >group/pod/app/memory.max
gets small 'a limit' -Xmx64m
echo $((1 << 30)) >group/pod/memory.max
gets small 'a limit above its group' -Xmx64m
echo $((1 << 30)) >group/pod/memory.max
gets 'huge, as given' 'its own option under a limit' -Xmx700m -XX:+UseTransparentHugePages
echo '4:cpu,memory:/old' >cgroup
echo $((1 << 30)) >group/memory/old/memory.limit_in_bytes
gets small 'a limit of the first version' -Xmx64m
echo '4:cpu,memory:/old' >cgroup
echo 9223372036854771712 >group/memory/old/memory.limit_in_bytes
gets huge "that version's number for none" -Xmx256m
gets small 'the parallel collector' -XX:+UseParallelGC -Xmx256m
is_jdk_21 || gets small 'ZGC' -XX:+UseZGC -Xmx256m

echo 'always madvise [never]' >$thp/enabled
gets small 'a host that gives none' -Xmx256m
fragment() { echo 'Node 0, zone   Normal 900000 9000 9000 9000 9000 9000 900 900 900 20 10' >buddyinfo; }
fragment
gets small 'a fragmented host' -Xmx256m
fragment
never_waits
gets huge 'a fragmented host that lets no thread wait' -Xmx256m

fragment
echo 1 >expected
on_host doctor -- -XX:+UseG1GC -Xmx256m -cp classes Pages | grep -c 'no huge pages.*too few' >got
compare "doctor's advice"
finish
