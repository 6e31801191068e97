# shellcheck shell=sh disable=SC2034,SC2154
# The launcher's "java" command: it becomes the user's JVM, with the agent if that JVM can take it.

# shellcheck source=/dev/null
. "$home/conf/jvm.sh"

usage() {
  echo "fleetwarm: $*" >&2
  echo "Try 'fleetwarm java --help'." >&2
  exit 2
}

# The variable is for this JVM, and not for those that it starts.
set -f
# shellcheck disable=SC2086
set -- ${FLEETWARM_OPTIONS-} "$@"
set +f
took_options=yes

options='' seeding='' aot='' limits_avx='' boots=''
while [ "${1---}" != -- ]; do
  kind=unknown
  if is_listed flag "$1"; then kind=flag; elif is_listed value "${1%%=*}"; then kind=value; fi
  case $kind:$1 in
  unknown:--help | unknown:-h) run_instance -cp "$home/lib/instance.jar" fleetwarm.app.Main java ;;
  flag:--seed) option=$1 seeding=yes ;;
  flag:* | value:*=* | unknown:--aot=*) option=$1 ;;
  value:* | unknown:--aot)
    [ "${2---}" != -- ] || usage "$1 needs a value"
    option=$1=$2
    shift
    ;;
  *) usage "java has no option $1; the JVM's own arguments go after --" ;;
  esac
  case $option in
  --aot=*) aot=${option#*=} ;;
  *[\;%]*)
    option=$(printf '%s.' "$option" | LC_ALL=C sed 's/%/%25/g; s/;/%3B/g')
    options=${options:+$options;}${option%.}
    ;;
  *) options=${options:+$options;}$option ;;
  esac
  shift
done
[ $# -gt 1 ] || usage "give the JVM's arguments after --"
shift

run_plain() {
  say "running as plain java: $obstacle${culprit:+ ($culprit)}"
  if [ -n "$seeding" ]; then
    (
      unset JAVA_TOOL_OPTIONS JDK_JAVA_OPTIONS _JAVA_OPTIONS
      "$java" -Xmx32m -cp "$home/lib/instance.jar" fleetwarm.sharing.cli.CannotSeed "$obstacle" "$options" &
    ) </dev/null >/dev/null 2>&1 || true
  fi
}

# Prints "plain", or the assignments that say how the JVM starts with the agent.
plan() {
  set -e
  read_jvm_arguments "$@"
  if [ -n "$runs_nothing" ]; then echo plain && return; fi
  check_jdk
  if [ -n "$obstacle" ]; then run_plain && echo plain && return; fi
  if [ -n "$aot" ]; then
    # shellcheck source=/dev/null
    . "$home/conf/aot.sh"
    if aot_fits; then
      echo "stamp=$stamp"
    else
      say "starting without the AOT cache in $aot: $misfit"
      echo "aot=''"
    fi
  fi
  if [ -n "$seeding" ] && may_limit_avx; then echo limits_avx=yes; fi
  # A search of the class path for the agent starts the JDK's classes for jars, whose settings main
  # may yet make. With -jar or another agent they start anyway, and an archive fits only its own boot path.
  if [ -z "$jar$has_agent$has_archive$aot" ]; then echo boots=yes; fi
  if [ -z "$has_agent" ]; then echo lone_agent=yes; fi
  echo "add_module=$add_module"
}

# In a shell of its own, so that whatever fails there ends in plain java. After some failures dash
# gives the status 0, so only the last line tells.
set +e
planned=$(plan "$@")
set -e
case $planned in
plain | *add_module=*) ;;
*)
  obstacle="the launcher could not check this JVM"
  run_plain
  planned=plain
  ;;
esac
[ "$planned" != plain ] || become "$java" "$@"
eval "$planned"
own_words=$# own_line="$java $*"

# Unlike -javaagent, this asks for no module, so the JVM keeps its archived module graph. That
# saves 60 ms, and lets it use the AOT caches and class-data archives of plain java.
if [ -n "$boots" ]; then
  set -- "-Dfleetwarm.agent=$agent" "-agentlib:instrument=${agent%/*}/boot/agent.jar=$options" "$@"
else
  set -- "-agentlib:instrument=$agent=$options" "$@"
fi

if [ -n "$aot" ]; then
  # If the JVM finds that the cache is not for it, it says so and does without.
  set -- "-XX:AOTCache=$aot/$aot_cache" "-Dfleetwarm.jars=$stamp" '-Xlog:aot*=off,cds*=off' -Xlog:aot=error:stderr "$@"
fi
if [ -n "$limits_avx" ]; then set -- "@$home/conf/seeder.options" "$@"; fi

# From the first option to the agent, AddedOptions hides ours from a child JVM that copies them.
set -- -Dfleetwarm.added= "@$home/conf/java.options" ${add_module:+"$add_module"} "$@"

# The JDK reads 4 KiB of a command line. The subshell is for bash, which would count letters.
line="$java $*"
if [ ${#line} -ge 1000 ] && (LC_ALL=C && [ ${#own_line} -lt 4096 ] && [ ${#line} -ge 4095 ]) && ! needs_agent; then
  lone_agent=''
  obstacle="our options would take the command line past the 4 KiB that ProcessHandle reads; put some of yours in an @file"
  run_plain
  shift $(($# - own_words))
fi
become "$java" "$@"
