# shellcheck shell=sh disable=SC2154
# The launcher's "java" command: it becomes the user's JVM, with the agent if that JVM can take it.

usage() {
  echo "fleetwarm: $*" >&2
  echo "Try 'fleetwarm java --help'." >&2
  exit 2
}

plain() {
  echo "fleetwarm: running as plain java: $1" >&2
  shift
  exec "$java" "$@"
}

options='' seeding=''
while [ "${1---}" != -- ]; do
  case $1 in
  --help | -h) run_instance -cp "$home/lib/instance.jar" fleetwarm.app.Main java ;;
  --seed) option=$1 seeding=yes ;;
  --cache | --key-file | --cohort | --stats | --public | --name)
    [ "${2---}" != -- ] || usage "$1 needs a value"
    option=$1=$2
    shift
    ;;
  --cache=* | --key-file=* | --cohort=* | --stats=* | --public=* | --name=*) option=$1 ;;
  *) usage "java has no option $1; the JVM's own arguments go after --" ;;
  esac
  case $option in *\;*) usage "a semicolon cannot stand in $option" ;; esac
  options=${options:+$options;}$option
  shift
done
[ $# -gt 1 ] || usage "give the JVM's arguments after --"
shift

# Behind a shim there is no such file, and the agent looks for itself.
release=$(readlink -f "$(command -v "$java")")
release=${release%/bin/java}/release
version='' modules=''
if [ -r "$release" ]; then
  while IFS='="' read -r key _ value _; do
    case $key in
    JAVA_VERSION) version=$value ;;
    MODULES) modules=$value ;;
    esac
  done <"$release"
fi
case $version in '' | 25 | 25.*) ;; *) plain "shared code needs JDK 25, and this is $version" "$@" ;; esac
for module in java.instrument jdk.internal.vm.ci ${seeding:+java.logging jdk.management jdk.unsupported}; do
  case " ${modules:-$module} " in *" $module "*) ;; *) plain "this JDK lacks the module $module" "$@" ;; esac
done
# With these, the JVM may warn of JVMCI on the service's standard output.
case " $* ${JAVA_TOOL_OPTIONS-} ${JDK_JAVA_OPTIONS-} ${_JAVA_OPTIONS-} " in
*" -XX:+UseShenandoahGC "*) plain "only G1 and the serial and parallel collectors are supported" "$@" ;;
*" -Xint "*) plain "its optimizing compiler is turned off" "$@" ;;
esac
agent=$home/lib/hotspot/agent.jar
[ -f "$agent" ] || plain "fleetwarm was built without a JDK 25" "$@"

if [ -n "$seeding" ]; then set -- "@$home/conf/seeder.options" "$@"; fi
exec "$java" "@$home/conf/java.options" "-javaagent:$agent=$options" "$@"
