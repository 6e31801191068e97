# shellcheck shell=sh
# What the scripts share. It sets $java to the real one, as search.c does for the compiled launcher.
set -eu

# Standard error may be closed, or full, or a pipe that nobody reads.
say() { (printf 'fleetwarm: %s\n' "$*" >&2) || true; }

fail() {
  say "$@"
  exit 1
}

# A service's PATH may lack the tools that these scripts run.
search=${PATH-}: PATH=${PATH:+$PATH:}/usr/bin:/bin

# A variable or PATH may lead to bin/java, which stands in for the JDK's, of any installation.
is_stand_in() {
  if [ -L "$1" ]; then set -- "$(readlink -f "$1")"; fi
  [ -f "${1%/*}/../conf/java.options" ] && [ -f "${1%/*}/../fleetwarm" ]
}

if [ -n "${JAVA_HOME-}" ] && is_stand_in "$JAVA_HOME/bin/java"; then
  JAVA_HOME=${FLEETWARM_JAVA_HOME-}
  if [ -z "$JAVA_HOME" ] || is_stand_in "$JAVA_HOME/bin/java"; then unset JAVA_HOME; fi
fi
java=${JAVA_HOME:+$JAVA_HOME/bin/java}
# A script that calls the java on PATH means that one, whatever JAVA_HOME says.
[ -z "$java" ] || [ "$0" = "$(command -v java)" ] || search=''
while [ -n "$search" ]; do
  found=${search%%:*} search=${search#*:}
  found=${found:-.}/java
  if [ -f "$found" ] && [ -x "$found" ] && ! is_stand_in "$found"; then java=$found search=''; fi
done
[ -x "$java" ] ||
  fail "cannot find ${java:-java}. Install JDK 17 or later, and put it on PATH or set JAVA_HOME."
