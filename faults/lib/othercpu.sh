# shellcheck shell=sh disable=SC2154
# Source it after common.sh. "on NAME" makes the next JVMs see that processor of othercpu.c; "on ''" ends that.
# Only an Intel host with AVX-512 and CPUID faulting can do so.
can_be_other_cpus() {
  grep -q GenuineIntel /proc/cpuinfo && grep -qw cpuid_fault /proc/cpuinfo && grep -qw avx512_vbmi2 /proc/cpuinfo
}

on() {
  [ -f othercpu.so ] || cc -O1 -shared -fPIC -o othercpu.so "$here/../../lib/othercpu.c" || broken "there is no C compiler"
  export LD_PRELOAD="$work/othercpu.so" CPU="$1"
}
