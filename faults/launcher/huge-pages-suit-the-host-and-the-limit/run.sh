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
  echo $((1 << 30)) >group/pod/memory.max
  printf 'anon %d\nfile %d\n' $((1 << 20)) $((900 << 20)) >group/pod/memory.stat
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
gets huge 'a quarter of a limit of 1 GiB' -XX:+UseG1GC -Xmx256m
build >with
gets 'small, as given' 'its own option' -XX:+UseG1GC -Xmx256m -XX:-UseTransparentHugePages
build >without
cp with expected && cp without got && compare 'the builds with them and without'
grep -q '[1-9a-f]\{2\}' with || broken "no fingerprint: $(cat stats.json)"
export JAVA_TOOL_OPTIONS=-XX:-UseTransparentHugePages
gets 'small, as given' 'its own option, which the JVM reads before ours' -Xmx256m
unset JAVA_TOOL_OPTIONS

gets huge 'the usual heap' -XX:+UseSerialGC
few_buffers=-XX:MaxDirectMemorySize=10m
gets small 'a heap near the limit' -Xmx700m $few_buffers
gets small 'a share near the limit' -XX:MaxRAMPercentage=70 $few_buffers
gets huge 'half of the limit, with few direct buffers' -Xmx512m $few_buffers
gets small 'half of the limit, with as much for direct buffers' -Xmx512m
gets small 'more for direct buffers than for the heap' -Xmx256m -XX:MaxDirectMemorySize=600m
echo "anon $((300 << 20))" >group/pod/memory.stat
gets small 'a limit that others have used' -Xmx256m
gets 'huge, as given' 'its own option near the limit' -Xmx700m -XX:+UseTransparentHugePages
echo '4:cpu,memory:/old' >cgroup
echo $((700 << 20)) >group/memory/old/memory.limit_in_bytes
gets small 'a limit of the first version' -Xmx256m
echo '4:cpu,memory:/old' >cgroup
echo $((1 << 30)) >group/memory/old/memory.limit_in_bytes
printf 'rss 0\ntotal_rss %d\n' $((300 << 20)) >group/memory/old/memory.stat
gets small 'one of those that others have used' -Xmx256m
gets small 'the parallel collector' -XX:+UseParallelGC -Xmx256m
is_jdk_21 || gets small 'ZGC' -XX:+UseZGC -Xmx256m

echo 'always madvise [never]' >$thp/enabled
gets small 'a host that gives none' -Xmx256m
fragment() { echo 'Node 0, zone   Normal 900000 9000 9000 9000 9000 9000 900 900 900 20 10' >buddyinfo; }
fragment
gets small 'a fragmented host' -Xmx256m
fragment
echo 'always [defer] defer+madvise madvise never' >$thp/defrag
gets huge 'a fragmented host that lets no thread wait' -Xmx256m

fragment
echo 1 >expected
on_host doctor -- -XX:+UseG1GC -Xmx256m -cp classes Pages | grep -c 'no huge pages.*too few' >got
compare "doctor's advice"
finish
