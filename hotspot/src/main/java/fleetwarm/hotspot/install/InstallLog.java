package fleetwarm.hotspot.install;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.VmMethod;

/**
 * Tells {@code -Xlog:nmethod+install} of cached code. Unlike the lines of the JVM's own compilers,
 * these give the entry point.
 */
final class InstallLog {
  private static final long TAGS = findTags();

  private InstallLog() {}

  static void write(VmMethod method, long entry) {
    if (TAGS != 0 && Raw.word(TAGS + Unpublished.LOG_INFO_OUTPUTS) != 0) {
      long line =
          Raw.allocate(
              "Installing method (4) "
                  + method
                  + " [entry point: 0x"
                  + Long.toHexString(entry)
                  + "]");
      Native.call(Enabled.LOG, TAGS, Unpublished.LOG_INFO, line);
      Raw.UNSAFE.freeMemory(line);
    }
  }

  private static long findTags() {
    long wanted = tag("install") << 32 | tag("nmethod");
    long tags = Raw.word(Libjvm.symbol(Unexported.LOG_TAG_SET_LIST));
    while (tags != 0
        && (Raw.word(tags + Unpublished.LOG_TAGS) != wanted
            || Raw.word(tags + Unpublished.LOG_TAG_COUNT) != 2)) {
      tags = Raw.word(tags);
    }
    return tags;
  }

  private static long tag(String name) {
    long text = Raw.allocate(name);
    int tag = (int) Native.call(Libjvm.symbol(Unexported.LOG_TAG_FROM_STRING), text, 0, 0);
    Raw.UNSAFE.freeMemory(text);
    return tag;
  }

  private static final class Enabled {
    static final long LOG = Libjvm.symbol(Unexported.LOG_TAG_SET_LOG);

    private Enabled() {}
  }
}
