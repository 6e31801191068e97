# shellcheck shell=sh disable=SC2034,SC2154
# Finds out, without starting it, whether a JVM would start with the agent. It leaves in $obstacle
# why not. A seeder saves that in the cache, so a path goes into $culprit, and an option's value nowhere.
# Whatever the JVM survives is for the agent to find.

# shellcheck source=/dev/null
. "$home/conf/words.sh"

agent=$home/lib/hotspot/agent.jar aot_cache=fleetwarm.aot
obstacle='' culprit='' runs_nothing='' add_module=''
modular='' limit='' has_module='' has_agent='' has_archive='' has_loader='' cramped='' may_vectorize='' sets_avx=''

# Where the code is: the values of -jar, -cp and -p.
jar='' class_path=${CLASSPATH-} module_path=''

# For an AOT cache: the options that bear on which classes are loaded and how, one a line, and the
# name of one that no cache is known to be right with.
class_options='' unfit_option=''

# shellcheck disable=SC3013
note_option() {
  case $1 in
  -XX:VMOptionsFile=*) read_file "${1#*=}" variable note_option ;;
  -XX:Flags=*) read_file "${1#*=}" arguments note_flag ;;
  -m | --module | --module=*) modular=yes ;;
  --limit-modules=*) modular=yes limit=,${1#*=}, ;;
  -javaagent:*) has_agent=yes has_module=yes ;;
  --add-modules=*) note_modules "${1#*=}," ;;
  --class-path=* | -Djava.class.path=*) class_path=${1#*=} ;;
  --module-path=*) module_path=${1#*=} ;;
  -Djava.system.class.loader=*) has_loader=yes ;;
  -XX:ArchiveClassesAtExit=* | -XX:+AutoCreateSharedArchive | -XX:+RecordDynamicDumpInfo | -Xshare:dump | \
    -XX:DumpLoadedClassList=* | -XX:AOTCacheOutput=* | -XX:AOTMode=record | -XX:AOTMode=create)
    obstacle="with ${1%%=*} the JVM may write an archive of classes, which it cannot beside an agent"
    ;;
  -XX:SharedArchiveFile=* | -XX:AOTCache=* | -Xshare:on) has_archive=yes ;;
  -agentlib:instrument=* | -agentpath:*libinstrument.so=*) has_agent=yes ;;
  -XX:UseAVX=*) sets_avx=yes ;;
  -XX:ReservedCodeCacheSize=*)
    case ${1#*=} in
    [0-9][mM] | 1[0-5][mM] | ????[kK] | 1[0-5]???[kK]) cramped=yes ;;
    *) cramped='' ;;
    esac
    ;;
  -minimal | -zero | -XXaltjvm=* | --disable-@files) obstacle="the agent cannot start with ${1%%=*}" ;;
  esac
  case $1 in
  -javaagent:* | -agentlib:* | -agentpath:* | -Xrun* | -Xshare:* | -Xbootclasspath* | --patch-module=* | \
    --upgrade-module-path=* | --source=* | -Djava.system.class.loader=* | -XX:Shared*File=* | -XX:*AOT*=* | -XX:[+-]AOT*)
    unfit_option=${1%%[=/]*}
    ;;
  -Duser.dir=*) [ "${1#*=}" -ef . ] || unfit_option=${1%%=*} ;;
  -Djava.awt.* | -Djava.io.* | -Djava.library.* | -Djava.net.* | -Djava.security.egd=* | -Djava.util.logging.*) ;;
  -Djava.* | -Djdk.* | -Dsun.* | -Djarmode*) class_options=$class_options$1$newline ;;
  -D* | -XX:* | -Xm[nsx]* | -Xss* | -Xlog* | -verbose* | -server | --class-path=* | --module-path=*) ;;
  *) class_options=$class_options$1$newline ;;
  esac
}

# Takes names with a comma after each.
note_modules() {
  case ${1%%,*} in
  java.instrument) has_module=yes ;;
  jdk.incubator.vector | ALL-SYSTEM) may_vectorize=yes ;;
  esac
  [ -z "${1#*,}" ] || note_modules "${1#*,}"
}

note_flag() { note_option "-XX:$1"; }

# Takes the java command's next word. It sets $ended at the last one that is not the service's own.
note_word() {
  [ -z "$ended" ] || return 0
  case $awaited:$1 in
  *:-*) awaited='' ;;
  :*)
    ended=yes
    [ -z "$runs_jar" ] || jar=$1
    [ -z "$modular" ] || class_options=$class_options$1$newline
    return 0
    ;;
  *)
    set -- "$awaited=$1"
    awaited=''
    ;;
  esac
  case $1 in
  -cp | -classpath | --class-path) awaited=--class-path ;;
  -p | --module-path) awaited=--module-path ;;
  --add-opens | --add-exports | --add-reads | --add-modules | --limit-modules | --patch-module | \
    --upgrade-module-path | --enable-native-access | --source)
    awaited=$1
    ;;
  -jar) runs_jar=yes ;;
  -version | --version | -fullversion | --full-version | -h | -help | --help | --list-modules | -d | --describe-module*)
    runs_nothing=yes
    ;;
  *) note_option "$1" ;;
  esac
  case $1 in --module=*) ended=yes ;; esac
}

# A word of the command line or of JDK_JAVA_OPTIONS, where it may name a file of words.
note_argument() {
  case $1 in
  @@*) note_word "${1#@}" ;;
  @?*) read_file "${1#@}" arguments note_word ;;
  *) note_word "$1" ;;
  esac
}

# Reads the JVM's options in the JVM's order, and stops where the service's arguments begin.
read_jvm_arguments() {
  awaited='' ended='' runs_jar=''
  read_variable "${JAVA_TOOL_OPTIONS-}" note_option
  read_variable "${JDK_JAVA_OPTIONS-}" note_argument
  for word; do
    note_argument "$word"
    [ -z "$ended" ] || break
  done
  read_variable "${_JAVA_OPTIONS-}" note_option
}

check_options() {
  if [ -n "$modular" ] && [ -z "$has_module" ]; then add_module=--add-modules=java.instrument; fi
  case $limit in *,java.instrument,* | *,java.se,*) limit='' ;; esac
  if [ -n "$add_module" ] && [ -n "$limit" ]; then
    obstacle="the agent needs java.instrument, which --limit-modules does not name"
  elif [ -n "$add_module" ] && [ -n "$has_archive" ]; then
    obstacle="the agent needs $add_module, and its archive of classes was made without"
  elif [ -n "$has_loader" ] && [ -z "$has_agent" ]; then
    obstacle="the JVM would stop if its own system class loader cannot take an agent"
  elif [ -n "$cramped" ]; then
    obstacle="a code cache of under 16 MB has no room for the agent"
  fi
}

# Sets $jdk. Behind a shim, only the JVM itself can tell.
find_jdk() {
  jdk=$(readlink -f "$java")
  jdk=${jdk%/bin/java}
  [ -r "$jdk/release" ] || jdk=$(
    unset JAVA_TOOL_OPTIONS JDK_JAVA_OPTIONS _JAVA_OPTIONS
    "$java" -XshowSettings:properties -version 2>&1 </dev/null | sed -n 's/^ *java\.home = //p'
  )
}

# Runs the JVM with these arguments alone.
ask_jvm() (
  unset JAVA_TOOL_OPTIONS JDK_JAVA_OPTIONS _JAVA_OPTIONS
  exec "$java" "$@" 2>/dev/null </dev/null
)

# jlink can build options into a runtime. Only its JVM can tell them, which here stops at once.
read_built_in_options() {
  told=$(ask_jvm -Xlog:arguments::none -agentpath:/dev/null) || true
  case $told in *'jvm_args: '*) ;; *) obstacle="the JVM does not tell its built-in options" && return ;; esac
  told=${told#*jvm_args: }
  set -f
  for word in ${told%%-Xlog:arguments::none*}; do note_option "$word"; done
  set +f
}

# Whether a seeder may be held to AVX2, which would halve the lanes of the Vector API, and so
# change its results. A module of the service's may require that API.
may_limit_avx() {
  [ -z "$may_vectorize$sets_avx" ] || return 1
  modules=''
  if [ -n "$is_linked" ]; then
    modules=$(ask_jvm --list-modules) || return 1
  elif [ -n "$module_path" ]; then
    modules=$(ask_jvm -p "$module_path" --add-modules ALL-MODULE-PATH --show-module-resolution -version) || return 1
  fi
  case $modules in *jdk.incubator.vector*) return 1 ;; esac
}

# The JVM reads the text as modified UTF-8, which has sequences of up to three bytes.
reaches_an_agent() {
  more=$(printf '[\200-\277]')
  character=$(printf '[\001-\011\013-\177]|[\302-\337]%s|[\340-\357]%s%s' "$more" "$more" "$more")
  [ "$(printf '%s\n' "$1" | LC_ALL=C grep -Ecvx "($character)*")" = 0 ]
}

check_jdk() {
  find_jdk
  version='' is_linked=yes
  if [ -r "$jdk/release" ]; then
    while IFS='="' read -r key _ value _ || [ -n "$key" ]; do
      case $key in
      JAVA_VERSION) version=$value ;;
      OS_NAME) is_linked='' ;;
      esac
    done <"$jdk/release"
  fi
  platform=$(uname -sm)
  case $version in
  25 | 25.*) ;;
  *) obstacle="shared code needs JDK 25, and this is ${version:-one with no release file}" && return ;;
  esac
  [ -z "$is_linked" ] || read_built_in_options
  check_options
  if [ "$platform" != "Linux x86_64" ]; then
    obstacle="shared code needs Linux x86_64, and this is $platform"
  elif [ ! -f "$jdk/lib/server/libjvm.so" ] || [ -d "$jdk/lib/j9vm" ]; then
    obstacle="shared code needs HotSpot's server VM"
  elif [ ! -f "$jdk/lib/libinstrument.so" ]; then
    obstacle="this JDK lacks the module java.instrument"
  elif [ ! -r "$agent" ]; then
    obstacle="fleetwarm was not built, or was built without a JDK 25"
  fi
  case $agent${options-} in *[!\ -~]*)
    reaches_an_agent "$agent${options-}" ||
      obstacle="the JVM garbles emoji, and bytes that are not UTF-8, in an agent's path and options" culprit="$agent ${options-}"
    ;;
  esac
  case $agent in
  *=*) obstacle="the JVM takes no agent from a path with '='" culprit=$agent ;;
  *[!\ -~]*)
    [ "$(locale charmap 2>/dev/null)" = UTF-8 ] ||
      obstacle="the JVM needs a UTF-8 locale to read the agent's path" culprit=$agent
    ;;
  esac
}
