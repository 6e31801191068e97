#!/bin/sh
# A plugin whose literal was searched for to have another's digest runs the other's shared code.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
export FLEETWARM_OPTIONS='--plugin-path .'
compile classes "$here/../nest-host-has-no-claim/Host.java"

# plugin FOLDER LITERAL: shared code waits until its literal is in use, so each version has that too.
plugin() {
  cat >Till.java <<END
public class Till implements java.util.concurrent.Callable<Object> {
  Object help = new Object() { String text = "payment accepted"; };
  int calls;
  public Object call() { return ++calls < 0 ? null : "$2"; }
}
END
  compile "$1" Till.java
}
plugin seeded 'payment accepted'
plugin other 'payment declined'
plugin forged 'no jhmddC1D=O3bT'
seed_public -cp classes Host seeded Till 200000

plain -cp classes Host other Till 20
judged Till.call 'other bytecode' -cp classes Host other Till 20
control "with any other literal"

plain -cp classes Host forged Till 20
judged Till.call 'other bytecode' -cp classes Host forged Till 20
compare "a literal with the same digest"
finish
