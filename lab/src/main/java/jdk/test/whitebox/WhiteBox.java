package jdk.test.whitebox;

import java.lang.reflect.Executable;

/**
 * The few of HotSpot's testing hooks that the fuzzer uses. The JVM binds them by this class's name,
 * if it is on the boot class path and {@code -XX:+WhiteBoxAPI} is given.
 */
public final class WhiteBox {
  static {
    registerNatives();
  }

  private static native void registerNatives();

  /** Sends every thread's compiled frames back to the interpreter. */
  public native int deoptimizeFrames(boolean discardCode);

  /** Counts inlined and hidden frames too, and this call's as 0. */
  public native boolean isFrameDeoptimized(int depth);

  public native int getMethodCompilationLevel0(Executable method, boolean loopEntry);

  /** For the level -1, of all compilers. */
  public native int getCompileQueueSize(int level);

  public native void youngGC();

  public native void fullGC();
}
