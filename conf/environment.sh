# shellcheck shell=sh disable=SC2154
# Hands a service the environment that the launcher was given. The shell's own will not do: it has
# the launcher's variables and the shell's, and dash drops names such as spring.profiles.active.
# What must be quiet has its streams closed, as /dev/null may be absent or not writable.

lone_agent=''

# Sets $given to the environment of this process's start, with $separator after each entry.
read_environment() {
  for pair in '\002 \003' '\004 \005' '\006 \007' '\016 \017' '\020 \021' '\022 \023' '\024 \025'; do
    # The second byte shows where the environment has the first, which then cannot separate.
    # This shell must open the file: a child's would be empty once it has become tr.
    [ -r /proc/self/environ ] || return 1
    { given=$(LC_ALL=C tr "\\000${pair% *}" "${pair% *}${pair#* }"); } </proc/self/environ || return 1
    # shellcheck disable=SC2059
    pair=$(printf "$pair")
    separator=${pair% *}
    case $given in *"${pair#* }"*) ;; *) return 0 ;; esac
  done
  return 1
} 2>&-

# Calls its argument with the entries that the service is to get.
with_entries() {
  action=$1 IFS=$separator LC_ALL=C
  set -f
  # shellcheck disable=SC2086
  set -- $given
  unset IFS
  "$action" "$@"
}

# Exports each entry as the value of a numbered variable, and lists those in $references. An argument
# has at most 128 KiB, so a long list goes into variables too, which $lists names.
number_entries() {
  count=0 references='' lists=''
  for entry in "$@" ${real_home:+"JAVA_HOME=$real_home"}; do
    case $entry in
    FLEETWARM_OPTIONS=*) [ -z "$took_options" ] || continue ;;
    JAVA_HOME=*) [ -z "$hides_home" ] || [ "$entry" = "JAVA_HOME=$real_home" ] || continue ;;
    [!=]*=*) ;;
    *) continue ;;
    esac
    count=$((count + 1))
    export "_$count=$entry"
    references="$references \${_$count}"
    [ $((count % 10000)) != 0 ] || export_list
  done
  [ -z "$lists" ] || [ -z "$references" ] || export_list
}

export_list() {
  export "_list$count=$references"
  lists="$lists \${_list$count}" references=''
}

# GNU's env expands the references itself, so that no value stands on a command line.
exec_by_env() {
  with_entries number_entries
  [ -z "$lists" ] || exec "$tool" -S "-S\"-i -- $lists\"" "$@"
  exec "$tool" -S "-i -- $references" "$@"
}

# Where there is no such env, as with BusyBox. This uses no variable, since it overwrites them all.
export_entries() {
  unset IFS LC_ALL OLDPWD PATH PWD SHLVL _
  while [ $# -gt 0 ]; do
    case $1 in [!=]*=*) command export "$1" || true ;; esac
    shift
  done
} 2>&-

# The exec of bash lowers SHLVL, or makes one. It exports no array, and complains of a constant.
# shellcheck disable=SC2178,SC3028,SC3044
keep_shell_level() {
  [ "$(command -v declare)" = declare ] || return 0
  case ${SHLVL+=}${SHLVL-} in
  '') declare -ga SHLVL=0 ;;
  =[0-9] | =[1-9][0-9] | =[1-9][0-9][0-9]) SHLVL=$((SHLVL + 1)) ;;
  *) set +e && readonly SHLVL ;;
  esac
}

# Debian's shells drop names that are not their kind. This exports such entries as number_entries
# does, and has $references put them in place of those variables.
number_dropped() {
  count=0 references='' removals=''
  for entry; do
    case ${entry%%=*} in [0-9]* | *[!A-Za-z0-9_]*)
      count=$((count + 1))
      export "_fleetwarm$count=$entry"
      removals="$removals -u_fleetwarm$count" references="$references \${_fleetwarm$count}"
      ;;
    esac
  done
  references="$removals -- $references"
}

# Prints the names that this shell does not hand on, one a line.
name_dropped() {
  kept=$(env) || return 0
  for entry; do
    case ${entry%%=*} in
    [0-9]* | *[!A-Za-z0-9_]*) case $kept in *"$entry"*) ;; *) printf '%s\n' "${entry%%=*}" ;; esac ;;
    esac
  done
}

# Where env cannot put them back, our agent does, if it is the only one.
hand_dropped_to_agent() {
  lost=$(with_entries name_dropped) || return 0
  if [ -n "$lost" ] && [ -n "$lone_agent" ]; then
    with_entries number_dropped
  elif [ -n "$lost" ]; then
    printf '%s\n' "$lost" | while IFS='' read -r name; do
      say "the service will lack the variable $name: that takes GNU's env"
    done
  fi
}

# Whether only our agent can hand on some variable.
needs_agent() (
  [ -n "$lone_agent" ] && ! /usr/bin/env -S '/bin/sh -c :' >&- 2>&- &&
    read_environment && [ -n "$(with_entries name_dropped)" ]
)

# Becomes the command, in the given environment.
become() {
  if read_environment; then
    # env takes a program with "=" in its path for one more entry.
    by_nice=''
    case $1 in *=*) by_nice=$(command -v nice) || true ;; esac
    # Each way is tried first with a command that does nothing, and has as many bytes.
    for tool in /usr/bin/env env; do
      if (exec_by_env /bin/sh -c : "$@") >&- 2>&-; then exec_by_env ${by_nice:+"$by_nice" -n 0} "$@"; fi
    done
    # There is no such env, or no room for two copies of the environment.
    if (with_entries number_dropped && /usr/bin/env -S "$references" /bin/sh -c : "$@") >&- 2>&-; then
      with_entries number_dropped
      set -- /usr/bin/env -S "$references" ${by_nice:+"$by_nice" -n 0} "$@"
    else
      hand_dropped_to_agent
    fi
    set -- "$took_options" "$hides_home" "$real_home" "$@"
    with_entries export_entries
    keep_shell_level
  else
    set -- "$took_options" "$hides_home" "$real_home" "$@"
    unset PATH
    command eval "$exported" 2>&- || true
  fi
  [ -z "$1" ] || unset FLEETWARM_OPTIONS
  [ -z "$2" ] || unset JAVA_HOME
  [ -z "$3" ] || export JAVA_HOME="$3"
  shift 3
  exec "$@"
}
