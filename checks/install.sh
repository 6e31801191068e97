# shellcheck shell=sh
# Installs the programs that the checks need, and exports JAVA25_HOME, JAVA21_HOME, OTHER_JDK, OTHER_JDKS, KUBERNETES_BIN, PROMTOOL and NGINX.

sudo=
[ "$(id -u)" = 0 ] || sudo=sudo
missing=
for tool in shellcheck shfmt black flake8 mypy curl git python3 gcc gdb openssl busybox bindfs clang-format musl-gcc:musl-tools mvn:maven ip:iproute2 \
  qemu-x86_64:qemu-user systemd-analyze:systemd; do
  command -v "${tool%:*}" >/dev/null || missing="$missing ${tool#*:}"
done
/usr/bin/python3 -c 'import yaml' 2>/dev/null || missing="$missing python3-yaml"
[ -e /usr/include/stdio.h ] || missing="$missing libc6-dev"
for library in libjemalloc.so.2:libjemalloc2 libtcmalloc_minimal.so.4:libtcmalloc-minimal4; do
  [ -e "/usr/lib/x86_64-linux-gnu/${library%:*}" ] || missing="$missing ${library#*:}"
done
if [ -n "$missing" ]; then
  echo "check: installing Debian's$missing" >&2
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

# from_conda VARIABLE FOLDER FILE PACKAGE...: installs them, unless that folder of the cache has the file.
cache=${XDG_CACHE_HOME:-$HOME/.cache}/fleetwarm-tests
from_conda() {
  variable=$1 folder=$cache/$2 file=$3
  shift 3
  [ ! -x "$folder/$file" ] || return 0
  command -v micromamba >/dev/null || {
    echo "check: install micromamba, or name conda-forge's $* in $variable" >&2
    exit 2
  }
  micromamba create --quiet --yes --prefix "$folder" --channel conda-forge "$@"
}

# Further builds of JDK 25: earlier updates, from C++ compilers that have inlined other functions.
if [ -z "${OTHER_JDKS=}" ]; then
  for build in 25.0.2=h1602c4f_26 25.0.2=ha668962_0 25.0.1=h5755bd7_0; do
    from_conda OTHER_JDKS "conda-jdk-${build%=*}-${build#*=}" lib/jvm/bin/java "openjdk=$build"
    OTHER_JDKS=${OTHER_JDKS:+$OTHER_JDKS:}$folder/lib/jvm
  done
fi
OTHER_JDK=${OTHER_JDKS%%:*}

if [ -z "${JAVA21_HOME-}" ]; then
  from_conda JAVA21_HOME conda-jdk-21 lib/jvm/bin/java openjdk=21.0.10=ha668962_0
  JAVA21_HOME=$folder/lib/jvm
fi
export JAVA21_HOME

if [ -z "${KUBERNETES_BIN-}" ]; then
  from_conda KUBERNETES_BIN kubernetes-1.34.3 bin/helm kubernetes-server=1.34.3 kubernetes-client=1.34.3 kubernetes-helm=4.2.0 etcd=3.4.16
  KUBERNETES_BIN=$cache/kubernetes-1.34.3/bin
fi
export OTHER_JDK OTHER_JDKS KUBERNETES_BIN

# unpacked PACKAGE FILE: prints that file of a Debian package. Installing the package would start a server.
unpacked() (
  mkdir -p "$cache/$1" && cd "$cache/$1" || exit
  if [ ! -x "$2" ]; then
    apt-get download -qq "$1" || { $sudo apt-get update -qq && apt-get download -qq "$1"; }
    dpkg-deb --extract "$1"_*.deb .
  fi >&2
  echo "$PWD/$2"
)
[ -n "${PROMTOOL-}" ] || PROMTOOL=$(unpacked prometheus usr/bin/promtool)
[ -n "${NGINX-}" ] || NGINX=$(unpacked nginx usr/sbin/nginx)
export PROMTOOL NGINX

[ -n "${JDK_SYMBOLS-}" ] || JDK_SYMBOLS=$(checks/debian-symbols "$cache/jdk-symbols")
export JDK_SYMBOLS
