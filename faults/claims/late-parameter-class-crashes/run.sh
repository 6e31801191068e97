#!/bin/sh
# Shared code crashes the JVM when a parameter that was always null in the seeder first gets an object.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Shop.java"

# Drops the details of a crash report.
brief() {
  grep -v '^#\|^\[' got >short
  grep -m1 '^#  *fatal error\|^#  SIG' got >>short
  mv short got
}

# The flag makes a build of its own.
set -- -XX:ObjectAlignmentInBytes=16 -cp classes Shop
seed "$@" 200000 twice
plain "$@" 20 twice
instance 'Shop$Prices.withCoupon' "$@" 20 twice >had
{ cmp -s expected got && has_code; } || broken "the control failed: $(cat had got got.err)"
compare "control: the seeder has met one coupon; $(cat had)"

set -- -cp classes Shop
seed "$@" 200000 never
plain "$@" 20 last
instance 'Shop$Prices.withCoupon' "$@" 20 last >had
brief
compare "an instance whose seeder has met no coupon; $(cat had)"

plain "$@" 200000 last
grep -q '^exit 0' expected || broken "hot plain java failed: $(cat expected)"
timeout 100 "$launcher" java --seed --name late -- $jvm "$@" 200000 last </dev/null >got 2>got.err
echo "exit $?" >>got
brief
compare "a seeder that meets its first coupon late, against hot plain java"
finish
