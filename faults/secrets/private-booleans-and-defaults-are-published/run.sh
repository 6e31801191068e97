#!/bin/sh
# Entries show a private boolean, that a setting has its default, and a private constant's nullness and class.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/secrets.sh"
compile classes "$here/Flags.java"
export PIN=7391001 KEYS=made-up-a,made-up-b
unset BYPASS_TOKEN
seed -cp classes Flags
control Flags.number 739100 "a number from the environment"
shown Flags.flag 'ODD_PIN is [01]'
compare "one bit of that number"
shown Flags.atDefault 739100
compare "a PIN that was left at its default"
shown Flags.nullness 'BYPASS is null'
compare "a token that is not set"
shown Flags.type 'KEYS is an object of'
compare "the class of a list, which tells that it has one or two keys"
published Flags.flag Flags.atDefault Flags.nullness Flags.type
finish
