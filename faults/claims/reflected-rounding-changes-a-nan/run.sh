#!/bin/sh
# Called through reflection, Math.rint gives the NaN of 0.0 / 0.0 another sign in shared code than in a fresh JVM.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Formulas.java"
seed -cp classes Formulas 30000000 1 3

# Once the instance is warm, the reflected call has 6 s more to get code, which it need not.
method=Formulas.signOf
# shellcheck disable=SC2317
has_had_its_chance() {
  has_code || return
  for _ in $(seq 60); do
    # The class that reflection generates for a busy method has an address in its name.
    if grep -q 'LambdaForm.MH/.*invoke(.*entry point' installs.log; then break; fi
    sleep 0.1
  done
  sleep 0.2
}

plain -cp classes Formulas 140 7 2
instance_until has_had_its_chance -cp classes Formulas 140 7 2
control 'with 7 / 2'

plain -cp classes Formulas 140 0 0
instance_until has_had_its_chance -cp classes Formulas 140 0 0
compare '0 / 0 in the 141st call'
finish
