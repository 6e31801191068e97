# shellcheck shell=sh disable=SC2034,SC2154
# Makes and checks the folder $aot, which holds a JDK AOT cache for one service. The JDK does not
# notice every change to a jar, and would then run the old classes. So the folder has a key:
#
#   the checksum of the ends of the files below, which is where a jar lists its files' checksums
#   how many bytes such an end has
#   the jars that the JVM's arguments name
#   the extracted copy that runs in place of a Spring Boot jar, or an empty line
#   the cache, and every jar of the service, one a line

aot_cache=fleetwarm.aot

# Sets $named to the jars that the JVM's arguments name, with colons between them.
name_jars() {
  named=$jar rest=$module_path:
  [ -n "$jar" ] || rest=$class_path:$rest
  while [ -n "$rest" ]; do
    entry=${rest%%:*} rest=${rest#*:}
    case $entry in \* | */\*) entry=${entry%\*}. ;; esac
    if [ -d "$entry" ]; then
      for entry in "$entry"/*.[jJ][aA][rR]; do named=$named:$entry; done
    else
      named=$named${entry:+:$entry}
    fi
  done
}

# Takes the number of bytes, and then the files. Their places count too: beside a copy of a jar, its
# manifest names other jars.
sum_ends() {
  bytes=$1
  shift
  { realpath -- "$@" && tail -q -c "$bytes" -- "$@"; } 2>&1 | cksum
}

# Leaves in $misfit why the folder does not fit this start.
aot_fits() {
  misfit="make it with 'fleetwarm prepare --aot'"
  [ -r "$aot/fleetwarm.key" ] || return 1
  misfit="the JVM's options name an archive or a class path of their own"
  [ -z "$has_archive$hidden_path" ] || return 1
  name_jars
  misfit="it was made for other jars, or in another place"
  {
    read -r sum && read -r bytes && IFS= read -r made_for && IFS= read -r extracted || return 1
    while IFS= read -r file; do set -- "$@" "$file"; done
  } <"$aot/fleetwarm.key"
  extracted=${extracted:+$aot/$extracted}
  [ "$made_for" = "$named" ] && [ "$(sum_ends "$bytes" "$aot/$aot_cache" "$@")" = "$sum" ]
}

list_jars() {
  unset JAVA_TOOL_OPTIONS JDK_JAVA_OPTIONS _JAVA_OPTIONS
  "$java" --add-exports=java.base/jdk.internal.misc=ALL-UNNAMED \
    -cp "$home/lib/hotspot/hotspot.jar" fleetwarm.hotspot.fingerprint.JarListing "$1"
}

# Runs the service, for as long as $traffic does if there is one. Recorded profiles would have the
# JVM compile early what shared code is about to replace.
train() {
  set -- "@$home/conf/java.options" ${add_module:+"$add_module"} ${heap_base:+"$heap_base"} \
    -XX:+UnlockDiagnosticVMOptions -XX:-AOTRecordTraining -Xlog:aot=error \
    "-XX:AOTCacheOutput=$aot/$aot_cache" "$@"
  if [ -z "$traffic" ]; then
    "$java" "$@" || fail "the service ended with the status $?, so no cache was made."
    return
  fi
  "$java" "$@" &
  service=$!
  trap 'kill "$service"; exit 1' HUP INT TERM
  status=0
  sh -c "$traffic" || status=$?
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
    case $option:$value in
    *:-- | *:) fail "$option needs a value." ;;
    --aot:*) aot=$value ;;
    *) traffic=$value ;;
    esac
    shift
  done
  if [ -z "$aot" ] || [ $# -le 1 ]; then fail "give --aot FOLDER, and the JVM's arguments after --."; fi
  shift
  read_jvm_arguments "$@"
  check_jdk
  [ -z "$obstacle" ] || fail "cannot make an AOT cache: $obstacle."
  [ -z "$has_archive" ] || fail "the JVM's options name an archive already; leave that out."
  name_jars
  if [ -z "$named" ] || [ -n "$hidden_path" ]; then
    fail "give -jar, -cp or -p on the command line itself, and not in a file or a variable."
  fi

  mkdir -p "$aot"
  rm -f "$aot/fleetwarm.key" "$aot/$aot_cache"
  listing=$(list_jars "$named") || exit
  extracted=''
  # The JDK caches only classes that its own loaders read, so none from a jar within a jar.
  if [ -n "$jar" ] && [ "${listing%%[!a-z]*}" = nested ]; then
    extracted=fleetwarm-jars/${jar##*/}
    "$java" -Djarmode=tools -jar "$jar" extract --force --destination "$aot/fleetwarm-jars" >&2 ||
      fail "cannot extract $jar. That takes Spring Boot 3.3 or later; else extract it yourself."
    listing=$(list_jars "$named:$aot/$extracted") || exit
    count=0
    for word; do
      if [ $((count += 1)) = "$jar_at" ]; then word=$aot/$extracted; fi
      shift
      set -- "$@" "$word"
    done
  fi
  train "$@" >&2
  [ -s "$aot/$aot_cache" ] || fail "the JVM made no cache; see its messages above."
  printf '%s\n' "$listing" | write_key >"$aot/fleetwarm.key.new"
  mv "$aot/fleetwarm.key.new" "$aot/fleetwarm.key"
  printf '%s\n' "$aot"
}

# Takes the output of JarListing.
write_key() {
  read -r _ bytes
  while IFS= read -r file; do set -- "$@" "$file"; done
  printf '%s\n' "$(sum_ends "$bytes" "$aot/$aot_cache" "$@")" "$bytes" "$named" "$extracted" "$@"
}
