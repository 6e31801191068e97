# shellcheck shell=sh
# Installs the programs that the checks need, and exports JAVA25_HOME and OTHER_JDK.

missing=
for tool in shellcheck shfmt black flake8 mypy curl git python3 gcc gdb busybox clang-format musl-gcc:musl-tools mvn:maven ip:iproute2 \
  qemu-x86_64:qemu-user systemd-analyze:systemd; do
  command -v "${tool%:*}" >/dev/null || missing="$missing ${tool#*:}"
done
/usr/bin/python3 -c 'import yaml' 2>/dev/null || missing="$missing python3-yaml"
[ -e /usr/include/stdio.h ] || missing="$missing libc6-dev"
if [ -n "$missing" ]; then
  echo "check: installing Debian's$missing" >&2
  sudo=
  [ "$(id -u)" = 0 ] || sudo=sudo
  $sudo apt-get update -qq
  # shellcheck disable=SC2086
  $sudo apt-get install -y -qq $missing
fi

# Maven would skip the hotspot module without a JDK 25.
for JAVA25_HOME in "${JAVA25_HOME-}" "${JAVA_HOME-}" /usr/lib/jvm/*25*; do
  if grep -qs '^JAVA_VERSION="25' "$JAVA25_HOME/release"; then break; fi
  JAVA25_HOME=
done
export JAVA25_HOME="${JAVA25_HOME:?no JDK 25 was found: install one, or name it here}"

# A second build of JDK 25, whose C++ compiler has inlined other functions.
if [ -z "${OTHER_JDK-}" ]; then
  package=openjdk=25.0.2=h1602c4f_26
  folder=${XDG_CACHE_HOME:-$HOME/.cache}/fleetwarm-tests/conda-jdk-25.0.2
  OTHER_JDK=$folder/lib/jvm
  if [ ! -x "$OTHER_JDK/bin/java" ]; then
    command -v micromamba >/dev/null || {
      echo "check: install micromamba, or name conda-forge's $package in OTHER_JDK" >&2
      exit 2
    }
    micromamba create --quiet --yes --prefix "$folder" --channel conda-forge "$package"
  fi
fi
export OTHER_JDK
