# shellcheck shell=sh disable=SC2034,SC2154
# Finds out, without starting it, whether a JVM would start with the agent. It leaves in $obstacle
# why not. Whatever the JVM survives is for the agent to find.

agent=$home/lib/hotspot/agent.jar
obstacle='' runs_nothing='' add_module='' heap_base=''
modular='' has_module='' has_agent='' has_archive='' has_loader='' cramped=''

# Where the code is: the values of -jar, -cp and -p, and the place of the first among the arguments.
jar='' jar_at='' class_path=${CLASSPATH-} module_path='' hidden_path=''

note_option() {
  case $1 in
  @@*) ;;
  @*) note_file "${1#@}" ;;
  -XX:VMOptionsFile=* | -XX:Flags=*) note_file "${1#*=}" ;;
  -m | --module | --module=* | --limit-modules*) modular=yes ;;
  -javaagent:*) has_agent=yes has_module=yes ;;
  -Djava.system.class.loader=*) has_loader=yes ;;
  -D*) ;;
  *ArchiveClassesAtExit=* | *+AutoCreateSharedArchive | *+RecordDynamicDumpInfo | -Xshare:dump | \
    *DumpLoadedClassList=* | *AOTCacheOutput=* | *AOTMode=record | *AOTMode=create)
    obstacle="with $1 the JVM may write an archive of classes, which it cannot beside an agent"
    ;;
  *SharedArchiveFile=* | *AOTCache=* | -Xshare:on) has_archive=yes ;;
  -XX:ReservedCodeCacheSize=*)
    case ${1#*=} in
    [0-9][mM] | 1[0-5][mM] | ????[kK] | 1[0-5]???[kK]) cramped=yes ;;
    *) cramped='' ;;
    esac
    ;;
  -minimal | -zero | -XXaltjvm=* | --disable-@files) obstacle="the agent cannot start with $1" ;;
  # From a variable, it would come before conf/java.options, and lose.
  -XX:HeapBaseMinAddress=*) heap_base=$1 ;;
  esac
  case $previous=$1 in *--add-modules=*java.instrument*) has_module=yes ;; esac
  previous=$1
}

# Words in quotes fall apart here, which can only make an obstacle of what is none.
note_text() {
  # shellcheck disable=SC2086
  for text in $1; do
    text=${text#[\"\']}
    case $text in -jar | -cp | -classpath | --class-path* | -p | --module-path*) hidden_path=yes ;; esac
    note_option "${text%[\"\']}"
  done
}

note_file() {
  if [ -f "$1" ] && [ $((files += 1)) -le 8 ]; then
    note_text "$(sed '/^[[:space:]]*#/d; s/[[:space:]]*$//' <"$1")"
  else
    # A pipe can be read only once, so it may hold anything.
    modular=yes hidden_path=yes
  fi
}

# Reads the JVM's options from wherever it does, and stops where the service's arguments begin.
read_jvm_arguments() {
  previous='' files=0 count=0
  set -f
  note_text "${JAVA_TOOL_OPTIONS-} ${JDK_JAVA_OPTIONS-} ${_JAVA_OPTIONS-}"
  previous=''
  for word; do
    count=$((count + 1))
    case $previous in
    -jar) case $word in -*) ;; *) jar=$word jar_at=$count && break ;; esac ;;
    -m | --module) break ;;
    -cp | -classpath | --class-path) class_path=$word ;;
    -p | --module-path) module_path=$word ;;
    --add-opens | --add-exports | --add-reads | --add-modules | --limit-modules | --patch-module) ;;
    --upgrade-module-path | --enable-native-access | --source) ;;
    *) case $word in [!-@]*) break ;; esac ;;
    esac
    case $word in
    --class-path=*) class_path=${word#*=} ;;
    --module-path=*) module_path=${word#*=} ;;
    --module=*) modular=yes && break ;;
    -version | --version | -fullversion | --full-version | -h | -help | --help | --list-modules)
      runs_nothing=yes
      ;;
    esac
    note_option "$word"
  done
  set +f

  if [ -n "$modular" ] && [ -z "$has_module" ]; then add_module=--add-modules=java.instrument; fi
  if [ -n "$add_module" ] && [ -n "$has_archive" ]; then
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

check_jdk() {
  find_jdk
  version='' modules=''
  if [ -r "$jdk/release" ]; then
    while IFS='="' read -r key _ value _ || [ -n "$key" ]; do
      case $key in
      JAVA_VERSION) version=$value ;;
      MODULES) modules=$value ;;
      esac
    done <"$jdk/release"
  fi
  platform=$(uname -sm)
  case $version in
  25 | 25.*) ;;
  *) obstacle="shared code needs JDK 25, and this is ${version:-one with no release file}" && return ;;
  esac
  if [ "$platform" != "Linux x86_64" ]; then
    obstacle="shared code needs Linux x86_64, and this is $platform"
  elif [ ! -f "$jdk/lib/server/libjvm.so" ] || [ -d "$jdk/lib/j9vm" ]; then
    obstacle="shared code needs HotSpot's server VM"
  elif [ ! -f "$jdk/lib/libinstrument.so" ]; then
    obstacle="this JDK lacks the module java.instrument"
  elif [ ! -r "$agent" ]; then
    obstacle="fleetwarm was built without a JDK 25"
  fi
  case $agent in
  *=*) obstacle="the JVM takes no agent from a path with '=', such as $agent" ;;
  *[!\ -~]*)
    [ "$(locale charmap 2>/dev/null)" = UTF-8 ] || obstacle="the JVM needs a UTF-8 locale to read $agent"
    ;;
  esac
}
