# shellcheck shell=sh disable=SC2154
# Starts a JVM of ours: a node, a tool or the small runtime. Before the command's words comes
# "compiled:HOME", or "script:HOME" if the installation in HOME has no compiled launcher.

# bash would print declarations that end with a function, and constants that it then refuses.
# shellcheck disable=SC3028,SC3040,SC3045
print_exports() {
  if [ "$(command -v declare)" = declare ]; then
    set -o posix
    export -n BASHOPTS BASH_VERSINFO EUID POSIXLY_CORRECT PPID SHELLOPTS UID
  fi
  export -p
}

# These must not be exported, as the first may be too long.
set -- "$(print_exports)" "$@"
unset exported given
exported=$1 launcher=${2%%:*} home=${2#*:}
shift 2

restore_variables() {
  unset PATH
  command eval "$exported" 2>&- || true
}

# A shell changes the environment, and may drop names such as spring.profiles.active. So the compiled
# launcher reads the first one from a child of this shell, and ends that child, which needs /dev/null.
# shellcheck disable=SC3013
become_launcher() {
  if ! [ /proc/self -ef /proc/$$ ] || [ ! -r /dev/null ]; then restore_variables; fi
  (while kill -0 $$; do :; done) >&- 2>&- &
  exec "$1" --environment-of $! "$@"
}

# Becomes the command in this shell's environment, but without our library in LD_PRELOAD, which would make a tool pass
# for the service.
exec_unserved() {
  [ "$launcher" = script ] || [ -z "${LD_PRELOAD-}" ] || set -- "$home/fleetwarm" --become "$@"
  exec "$@"
}

# Becomes the command, in the environment that this process was given.
become() {
  [ "$launcher" = script ] || become_launcher "$home/fleetwarm" --become "$@"
  restore_variables
  exec "$@"
}

case $launcher:${1-}:${2-} in
*:java:--help | *:doctor:--help) ;;
*:--version:*) exec cat "$home/conf/version" ;;
*:--count-plain:*) exit 1 ;; # Only the compiled launcher can.
compiled:java:* | compiled:doctor:* | compiled:--stand-in:?*)
  case $1 in *:*) ;; *) become_launcher "$home/fleetwarm" "$@" ;; esac
  ;;
esac

# shellcheck source=/dev/null
. "$home/conf/jdk.sh"

run_plain() {
  say "running as plain java: fleetwarm was not built, or was built without Linux and a C compiler. Build it with both."
  become "$java" "$@"
}

security=-Djava.security.properties=$home/conf/instance.security
cache=${XDG_CACHE_HOME:-${HOME:+$HOME/.cache}}
prepared=-Dfleetwarm.prepared=$home/class-data/builds${cache:+:$cache/fleetwarm/builds}

# The JVM crashes on an archive that is cut short, and trusts one that is damaged otherwise.
is_whole() {
  read -r sum <"$archive.sum" && [ "$(cksum <"$archive")" = "$sum" ]
} 2>/dev/null

# A class-data archive fits one JDK and one instance.jar, with that jar's path and time, so its own
# path names them all. It lies in the installation, or else in the user's cache folder. The JDK is
# asked for its version, which starts no JVM, because a shim stays the same when the JDK changes.
# Fails if there is no whole archive, and leaves $archive at where one belongs.
find_archive() {
  set -- "$java" "$home/lib/instance.jar"
  # shellcheck disable=SC2046
  set -- $(
    stat -L -c %s.%Y "$@" 2>/dev/null || stat -L -f %z.%m "$@"
    "$java" --full-version </dev/null 2>/dev/null
  )
  read -r id <"$home/lib/instance.id"
  jdk=$1 name=$1-${4-}-$2-$id.jsa
  archive=$home/class-data$home/$name
  is_whole && return
  [ ! -w "$home" ] && [ -n "$cache" ] && archive=$cache/fleetwarm$home/$name && is_whole
}

# What is prepared serves every start, so it is made without the options of this one.
plain_java() (
  unset JAVA_TOOL_OPTIONS JDK_JAVA_OPTIONS _JAVA_OPTIONS LD_PRELOAD
  exec nice -n "$niceness" "$java" "@$home/conf/instance.options" "$security" \
    -cp "$home/lib/instance.jar" "$@"
)

# Lists the classes of a training run and archives them. The archive appears whole or not at all.
make_archive() (
  mkdir -p "${archive%/*}" || exit
  work=$(mktemp -d "${archive%/*}/work.XXXXXX") || exit
  trap 'rm -rf "$work"' EXIT
  trap 'exit 1' HUP INT TERM
  if plain_java "-XX:DumpLoadedClassList=$work/list" fleetwarm.app.training.Training "$work" \
    >"$work/log" 2>&1 &&
    plain_java -Xshare:dump "-XX:SharedClassListFile=$work/list" \
      "-XX:SharedArchiveFile=$work/new" >"$work/log" 2>&1 &&
    cksum <"$work/new" >"$work/sum"; then
    rm -rf "${archive%/*}/$jdk"-*
    mv -f "$work/sum" "$archive.sum"
    mv -f "$work/new" "$archive"
  else
    cat "$work/log" >&2
    exit 1
  fi
)

# Here the JVM has the last word on whether the archive fits it.
prepare_archive() {
  find_archive && plain_java -Xshare:on "-XX:SharedArchiveFile=$archive" --version \
    >/dev/null 2>&1 && return
  make_archive </dev/null
}

# For GivenWords.
print_word_properties() {
  LC_ALL=C index=0
  for word; do
    case $word in *[!\ -~]*)
      [ ${#word} -gt 4096 ] || echo "-Dfleetwarm.word.$index=$(printf %s "$word" | od -An -vtx1 | tr -d ' \n')"
      ;;
    esac
    index=$((index + 1))
  done
}
word_properties=''
case $* in *[!\ -~]*) word_properties=$(print_word_properties "$@") ;; esac

# Runs java with the options in conf/$1.options, then those that $amends names, which are files
# there too, and then FLEETWARM_JAVA_OPTS, which is split at spaces.
run_java() {
  options=$home/conf/$1.options
  shift
  set -f
  # Our own options may be unknown to a JDK, and are then skipped. The user's must not be.
  # shellcheck disable=SC2086
  set -- ${FLEETWARM_JAVA_OPTS:+-XX:-IgnoreUnrecognizedVMOptions $FLEETWARM_JAVA_OPTS} \
    "-Dfleetwarm.launcher=$home/fleetwarm" $word_properties "$@"
  for amend in $amends; do set -- "@$home/conf/$amend.options" "$@"; done
  $start "$java" "@$options" "$@"
}

# Whether a control group, of version 1 or 2, holds this process to less than 256 MiB.
is_cramped() {
  while IFS=: read -r _ controller group; do
    case $controller in
    '') limit=memory.max ;;
    memory) limit=memory.limit_in_bytes ;;
    *) continue ;;
    esac
    group=/sys/fs/cgroup/$controller$group
    while [ "$group" != /sys/fs ]; do
      if read -r bytes <"$group/$limit" && [ "$bytes" -lt 268435456 ]; then return; fi
      group=${group%/*}
    done
  done </proc/self/cgroup
  return 1
} 2>/dev/null

# The JVM refuses a second collector, and a limit below the heap's first size.
run_instance() {
  given="${FLEETWARM_JAVA_OPTS-} ${JAVA_TOOL_OPTIONS-} ${JDK_JAVA_OPTIONS-} ${_JAVA_OPTIONS-}"
  case $given in
  *-Xmx* | *-XX:MaxHeapSize=* | *-XX:MaxRAM*) amends=instance-growing-heap ;;
  *) if is_cramped; then amends=instance-growing-heap; fi ;;
  esac
  case $given in *+UseG1GC* | *+UseParallelGC* | *+UseZGC* | *+UseShenandoahGC* | *+UseEpsilonGC*)
    amends="$amends instance-other-collector"
    ;;
  esac
  # -Xmx limits the guest's own objects. The host keeps its share of the memory.
  set -f
  given=''
  for word in ${FLEETWARM_JAVA_OPTS-}; do
    case $word in -Xmx*) word=-Dfleetwarm.guest.heap=${word#-Xmx} ;; esac
    given="$given $word"
  done
  FLEETWARM_JAVA_OPTS=$given
  run_java instance "$security" "$prepared" "$@"
}

is_listed() {
  while read -r line; do
    if [ "$line" = "$1 $2" ]; then return; fi
  done <"$home/conf/commands"
  return 1
}

amends='' niceness=0 start=become
if [ "${1-}" != java ] && is_listed tool "${1-}"; then
  case $("$java" --full-version </dev/null 2>/dev/null) in
  *\ 1[789][.+-]* | *\ 2[01][.+-]*) amends=node-before-jdk22 ;;
  esac
  [ "$1" != relay ] || amends="$amends relay"
  # With glibc's default of eight arenas a core, a busy node holds over 100 MB that it has freed.
  export MALLOC_ARENA_MAX="${MALLOC_ARENA_MAX:-2}"
  # A node tells a reset from a timeout by the system's words, which this keeps untranslated.
  export LANGUAGE=C
  start=exec_unserved
  run_java node -cp "$home/lib/tools/*" fleetwarm.node.cli.Main "$@"
fi
case ${1-} in
java)
  [ "${2-}" != --help ] || run_instance -cp "$home/lib/instance.jar" fleetwarm.app.Main java
  while [ "${1---}" != -- ]; do shift; done
  [ $# -gt 1 ] || fail "give the JVM's arguments after --."
  shift
  run_plain "$@"
  ;;
doctor)
  [ "${2-}" != --help ] || run_instance -cp "$home/lib/instance.jar" fleetwarm.app.Main doctor
  fail "no JVM gets code: fleetwarm was built without Linux and a C compiler. Build it with them."
  ;;
--stand-in)
  shift 2
  run_plain "$@"
  ;;
inspect)
  # To read the stock JVM's entries.
  run_instance --add-exports=java.base/jdk.internal.misc=ALL-UNNAMED \
    -cp "$home/lib/instance.jar" fleetwarm.app.Main "$@"
  ;;
demo | lab)
  # These time instances, which must neither lack the archive nor make it meanwhile.
  find_archive || make_archive </dev/null || echo "fleetwarm: starts will be slower" >&2
  if [ "$1" = lab ]; then shift; fi
  exec_unserved "$java" "@$home/conf/lab.options" "-Dfleetwarm.launcher=$home/fleetwarm" \
    -cp "$home/lib/tools/*" fleetwarm.lab.Main "$@"
  ;;
prepare)
  for word; do
    case $word in --aot | --aot=* | --fetch)
      say "prepare ${word%%=*} is gone. Have the JDK make its own cache with -XX:AOTCacheOutput=FILE, and start with -XX:AOTCache=FILE, as docs/aot.md shows."
      exit 2
      ;;
    esac
  done
  case ${2--cp} in -cp | -classpath | --class-path*)
    prepare_archive || fail "cannot make $archive."
    echo "$archive"
    ;;
  esac
  [ $# = 1 ] || plain_java "$prepared" fleetwarm.app.Main "$@"
  ;;
*)
  if find_archive; then
    run_instance "-XX:SharedArchiveFile=$archive" \
      -cp "$home/lib/instance.jar" fleetwarm.app.Main "$@"
  fi
  # This start does without. One start, once, makes the archive for later ones, in idle time.
  case ${1-} in run | replay | serve)
    (niceness=19 && mkdir -p "${archive%/*}" && mkdir "$archive.tried" && { make_archive & }) \
      </dev/null >/dev/null 2>&1 || true
    ;;
  esac
  run_instance -cp "$home/lib/instance.jar" fleetwarm.app.Main "$@"
  ;;
esac
