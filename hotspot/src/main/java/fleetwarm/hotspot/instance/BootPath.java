package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.ToolInterface;
import java.io.File;

/** The path on which the boot loader looks for classes. */
final class BootPath {
  private static final int GET_JAVA_VM = 219;
  private static final int ADD_TO_SEARCH = 148;

  private BootPath() {}

  /** Tells whether the JVM has taken the jar. */
  static boolean append(File jar) {
    long path = Raw.allocate(jar.getPath());
    Procedure p = new Procedure();
    Label failed = p.label();
    Word javaVm = p.buffer(Long.BYTES);
    ToolInterface.call(p, p.argument(0), GET_JAVA_VM, javaVm);
    Word tool = ToolInterface.open(p, p.load(javaVm, 0), failed);
    p.give(ToolInterface.call(p, tool, ADD_TO_SEARCH, Word.of(path)));
    p.mark(failed);
    p.give(Word.ONE);
    int error = (int) Native.run(p.finish(), null, null, 0, 0);
    Raw.UNSAFE.freeMemory(path);
    return error == 0;
  }
}
