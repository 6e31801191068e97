#!/bin/sh
# An instance gets another build's fingerprint if a loaded class is overwritten by one that differs only in what the VM does not keep.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/outage.sh"

# release FOLDER FIRST SECOND: a framework or an agent may read such an annotation from the class's bytes.
release() {
  cat >Main.java <<END
@interface Fees { int[] value(); }

@Fees({$2, $3})
public class Main {
  static final int LOW = 1, HIGH = 2;

  public static void main(String[] a) throws Exception { System.in.read(); }
}
END
  compile "$1" Main.java
}
release next 1 2
release classes 2 1
seed -cp next Main
# shellcheck disable=SC2034
seeded=$(statistic fingerprint seeder.json) service_arguments='-cp classes Main'

echo 'Here the two fingerprints must differ.'
run 'control: nothing is done' : && broken "the control failed"
! run "the next release's class is written over the loaded one" \
  'until grep -q "cache is away" two.err || ! kill -0 $service; do sleep 0.1; done; cat next/Main.class >classes/Main.class'
