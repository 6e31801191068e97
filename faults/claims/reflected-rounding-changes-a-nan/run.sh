#!/bin/sh
# Called through reflection, Math.rint gives the NaN of 0.0 / 0.0 another sign in shared code than in a fresh JVM.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Formulas.java"
seed -cp classes Formulas 30000000 1 3

# The class that reflection generates for a busy method has an address in its name.
method='the reflected call'
# shellcheck disable=SC2317
has_code() { grep -q 'LambdaForm.MH/.*invoke(.*entry point' installs.log; }

plain -cp classes Formulas 140 7 2
instance "$method" -cp classes Formulas 140 7 2
control 'with 7 / 2'

plain -cp classes Formulas 140 0 0
instance "$method" -cp classes Formulas 140 0 0
compare '0 / 0 in the 141st call'
finish
