package fleetwarm.hotspot.machine;

import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;

/** Assembles calls of the JVM's tool interface, JVMTI. */
public final class ToolInterface {
  private static final int GET_ENVIRONMENT = 6;
  private static final int VERSION_1_2 = 0x30010200;
  private static final int JNI_1_2 = 0x10002;

  private ToolInterface() {}

  /** Gives a new environment of a {@code JavaVM}, or jumps. */
  public static Word open(Procedure p, Word javaVm, Label failed) {
    return environment(p, javaVm, VERSION_1_2, failed);
  }

  /** Gives JNI's environment for the calling thread, or jumps. */
  public static Word jniOf(Procedure p, Word javaVm, Label failed) {
    return environment(p, javaVm, JNI_1_2, failed);
  }

  private static Word environment(Procedure p, Word javaVm, int version, Label failed) {
    Word place = p.buffer(Long.BYTES);
    Word error = call(p, javaVm, GET_ENVIRONMENT, place, Word.of(version));
    p.jumpUnlessZero(p.low(error, Integer.BYTES), failed);
    return p.load(place, 0);
  }

  /** Calls a function by its place in an environment's table. Those of JNI have the same form. */
  public static Word call(Procedure p, Word environment, int function, Word... values) {
    Word[] all = new Word[values.length + 1];
    all[0] = environment;
    System.arraycopy(values, 0, all, 1, values.length);
    return p.call(p.load(p.load(environment, 0), (long) function * Long.BYTES), all);
  }
}
