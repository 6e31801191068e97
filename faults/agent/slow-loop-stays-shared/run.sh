#!/bin/sh
# A loop that takes all of an instance's time keeps the code that its seeder made for other traffic, in a frame that never returns.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Tenant.java"
seed -cp classes Tenant 3 3000000

# The JVM's own compilers log no entry point, and mark the code for a running loop with a percent sign.
is_compiled_here() { grep -qs '% .* 4  *Tenant::serve' compiles.log; }

: >stop
plain -cp classes Tenant 1 3 stop
rm stop
{
  tries=0
  until is_compiled_here || [ $((tries += 1)) -gt 1500 ]; do sleep 0.1; done
  : >stop
} &
LIMIT=200 instance Tenant.serve -Xlog:jit+compilation=debug:file=compiles.log:none:filecount=0 -cp classes Tenant 1 3 stop >had
wait $!
has_code || broken "$(cat had got.err)"
echo "the instance's own C2 has compiled the loop" >>expected
if is_compiled_here; then echo "the instance's own C2 has compiled the loop" >>got; fi
grep -q '"handed_over": *[1-9]' instance.json || echo "nothing was handed over" >>got
compare "$(cat had)"
finish
