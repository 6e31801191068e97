# shellcheck shell=sh disable=SC2034,SC2154
# Makes and checks the folder $aot, which holds a JDK AOT cache for one service. The JDK does not
# notice every change to the service's files, and would then run the old classes. So the folder has
# a key, whose lines are:
#
#   the checksum of the options that bear on classes, and of a linked runtime
#   the checksum of the cache
#   the checksum of the service's files, as they were before the cache was made
#   the service's files, as AotSources lists them

# A runtime that jlink has made may hold modules of the service's, and the JVM compares only its size.
sum_options() {
  image=''
  [ -z "$is_linked" ] || image=$(cksum <"$jdk/lib/modules") || return
  printf '%s\n' "$class_options" "$jar" "${jar:-$class_path}" "$module_path" "$image" | cksum
}

# Takes lines of AotSources. A jar's place counts too: beside a copy, its manifest names other jars.
describe_files() {
  lines=$1 IFS=$newline
  set -f --
  for line in $lines; do
    path=${line#* }
    case $line in
    jar\ *) set -- "$@" "$path" ;;
    link\ *) readlink -f "$path" || return ;;
    absent\ *) [ ! -e "$path" ] || return ;;
    folder\ *) ls -A "$path/" || return ;;
    jars\ *) (set +f && printf '%s\n' "$path"/*.[jJ][aA][rR] "$path"/.*.[jJ][aA][rR]) || return ;;
    ordered-jars\ *) find "$path/" -maxdepth 1 -iname '*.jar' || return ;;
    *) return 1 ;;
    esac
  done
  [ $# -gt 0 ] && cksum "$@"
}

sum_files() {
  description=$(LC_ALL=C && export LC_ALL && describe_files "$1") && printf '%s\n' "$description" | cksum
}

# Takes lines of AotSources. Prints a number that changes with any jar, as CachedJars works it out:
# the sum of each one's last nine digits of its inode, and seconds and nanoseconds of its last change.
stamp_jars() {
  lines=$1 IFS=$newline
  set -f --
  for line in $lines; do
    case $line in jar\ *) set -- "$@" "${line#* }" ;; esac
  done
  lines=$(stat -L -c '000000000%i %Z %z' -- "$@") || return
  stamp=0
  for line in $lines; do
    IFS=' .'
    # shellcheck disable=SC2086
    set -- $line
    stamp=$((stamp + 1${1#"${1%?????????}"} + $2 + 1$5 - 2000000000))
  done
  echo "$stamp"
}

# Leaves in $misfit why the folder does not fit this start, or in $stamp which jars it has checked.
aot_fits() {
  misfit="no AOT cache is known to be right with $unfit_option"
  [ -z "$unfit_option" ] || return 1
  misfit="make it with 'fleetwarm prepare --aot'"
  [ -r "$aot/fleetwarm.key" ] || return 1
  {
    read -r options_sum && read -r cache_sum && read -r files_sum && files=$(cat)
  } <"$aot/fleetwarm.key" || return 1
  misfit="checking it takes cksum"
  sum=$(sum_options) && [ -n "$sum" ] || return 1
  misfit="it was made for other options, or another runtime image"
  [ "$sum" = "$options_sum" ] || return 1
  misfit="it was made for other jars, or in another place"
  stamp=$(stamp_jars "$files") || return 1
  sum=$(sum_files "$files") && [ "$sum" = "$files_sum" ] || return 1
  misfit="it is damaged"
  sum=$(cksum <"$aot/$aot_cache") && [ "$sum" = "$cache_sum" ]
} 2>&-

list_sources() {
  unset JAVA_TOOL_OPTIONS JDK_JAVA_OPTIONS _JAVA_OPTIONS
  "$java" -cp "$home/lib/hotspot/hotspot.jar" fleetwarm.hotspot.aot.AotSources "=$jar" "=$class_path" "=$module_path"
}

# Runs the service, for as long as $traffic does if there is one, and leaves its process id in $service.
# A child JVM may copy its options, so each JVM writes a cache of its own into $drafts.
train() {
  set -- "@$home/conf/java.options" ${add_module:+"$add_module"} \
    "@$home/conf/aot.options" "-XX:AOTCacheOutput=$drafts/%p.aot" "$@"
  if [ -z "$traffic" ]; then
    (/bin/sh -c 'echo $PPID' >"$drafts/service" && become "$java" "$@") ||
      fail "the service ended with the status $?, so no cache was made."
    read -r service <"$drafts/service"
    return
  fi
  become "$java" "$@" &
  service=$!
  trap 'kill "$service"; exit 1' HUP INT TERM
  status=0
  (become /bin/sh -c "$traffic") || status=$?
  kill "$service" 2>/dev/null || true
  wait "$service" || true
  [ "$status" = 0 ] || fail "the command of --while ended with the status $status, so no cache was made."
}

# The launcher's "prepare --aot".
prepare_aot() {
  aot='' traffic='' seeding=''
  while [ "${1---}" != -- ]; do
    case $1 in
    --aot=* | --while=*) option=${1%%=*} value=${1#*=} ;;
    --aot | --while) option=$1 value=${2---} && [ "$value" != -- ] && shift ;;
    *) fail "prepare --aot has no option $1; the JVM's own arguments go after --." ;;
    esac
    case $value in -- | '') fail "$option needs a value." ;; esac
    if [ "$option" = --aot ]; then aot=$value; else traffic=$value; fi
    shift
  done
  if [ -z "$aot" ] || [ $# -le 1 ]; then fail "give --aot FOLDER, and the JVM's arguments after --."; fi
  shift
  mkdir -p "$aot"
  rm -f "$aot/fleetwarm.key" "$aot/$aot_cache"
  read_jvm_arguments "$@"
  check_jdk
  [ -z "$obstacle" ] || fail "cannot make an AOT cache: $obstacle${culprit:+ ($culprit)}."
  [ -z "$unfit_option" ] || fail "no AOT cache is known to be right with $unfit_option; leave that out."

  files=$(list_sources) || exit
  if ! { options_sum=$(sum_options) && files_sum=$(sum_files "$files") && stamp=$(stamp_jars "$files"); }; then
    fail "cannot sum the service's files. That takes cksum, stat, readlink, ls and find."
  fi
  drafts=$aot/fleetwarm.drafts
  rm -rf "$drafts" && mkdir "$drafts"
  trap 'rm -rf "$drafts" || true' EXIT
  train "$@" >&2
  # The JVM removes its record of the run only once the cache is whole.
  if [ ! -s "$drafts/pid$service.aot" ] || [ -e "$drafts/pid$service.aot.config" ]; then
    fail "the JVM made no cache; see its messages above. A script that stands for java must exec it."
  fi
  mv "$drafts/pid$service.aot" "$aot/$aot_cache"
  if [ "$(list_sources)" != "$files" ] || [ "$(sum_files "$files")" != "$files_sum" ]; then
    fail "the service's files changed meanwhile, so no cache was made."
  fi
  cache_sum=$(cksum <"$aot/$aot_cache")
  printf '%s\n' "$options_sum" "$cache_sum" "$files_sum" "$files" >"$aot/fleetwarm.key.new"
  mv "$aot/fleetwarm.key.new" "$aot/fleetwarm.key"
  printf '%s\n' "$aot"
}
