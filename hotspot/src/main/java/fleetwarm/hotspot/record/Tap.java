package fleetwarm.hotspot.record;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.vm.Redefined;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Hears of each method that C2 finishes. C2's thread waits while its record is copied, and goes on
 * by itself if nobody comes for it.
 */
public final class Tap implements AutoCloseable {
  private static final int READ = 0;
  private static final int WRITE = 1;
  private static final int POLL = 7;
  private static final int PIPE = 293;
  private static final int NON_BLOCKING_CLOSE_ON_EXEC = 0x80800;
  private static final int READABLE = 1;
  private static final int FUTEX_WAKE = 129;

  /** A compile, by the {@link VmMethod#id} of its method and HotSpot's number. */
  public record Taken(long method, int compileId) {}

  private final long open = Raw.allocate(Long.BYTES);
  private final long scratch = Raw.allocate(Long.BYTES);
  private final long nothing = Raw.allocate(Long.BYTES);
  private final int readEnd;
  private final int writeEnd;
  private @Nullable Taken taken;

  /** Puts the hooks in and sets C2's flags, for the life of the process. */
  public Tap() {
    if (Native.syscall(PIPE, scratch, NON_BLOCKING_CLOSE_ON_EXEC, 0, 0, 0, 0) < 0) {
      throw new UnsupportedJvm("the process can open no more files");
    }
    readEnd = Raw.i4(scratch);
    writeEnd = Raw.i4(scratch + Integer.BYTES);
    Raw.UNSAFE.putLongVolatile(null, open, 1);
    Raw.UNSAFE.fullFence();
    Pause pause = new Pause();
    try {
      Hooks hooks = new Hooks(writeEnd, open, pause);
      hooks.install();
      pause.awaitAll();
      Steering.prepare(hooks.key);
    } catch (RuntimeException | Error e) {
      close();
      throw e;
    } finally {
      pause.end();
    }
  }

  /** HotSpot's number for the compile that was asked for last, of any compiler. */
  public static int lastCompile() {
    return Raw.UNSAFE.getIntVolatile(null, Libjvm.symbol(Unexported.COMPILE_BROKER_COMPILATION_ID));
  }

  /** Waits up to so long for a compile to end, and returns whether one may have. */
  public boolean await(int timeoutMs) {
    Raw.UNSAFE.putLong(scratch, (long) READABLE << 32 | readEnd);
    return Native.syscall(POLL, scratch, 1, timeoutMs, 0, 0, 0) > 0;
  }

  /**
   * Copies the next record that is on offer. Its classes are pinned in the given view. It can throw
   * {@link Redefined}, and only {@link #lastTaken} is then left of the record.
   *
   * @return null if there is none
   */
  public @Nullable Compilation take(Vm vm) {
    boolean read = Native.syscall(READ, readEnd, scratch, Long.BYTES, 0, 0, 0) == Long.BYTES;
    long trace = read ? Raw.word(scratch) : 0;
    if (trace == 0
        || !Raw.UNSAFE.compareAndSetInt(null, trace + Trace.STATE, Trace.OFFERED, Trace.TAKEN)) {
      return null;
    }
    try {
      taken =
          new Taken(VmMethod.idOf(RecordReader.methodOf(trace)), Raw.i4(trace + Trace.COMPILE_ID));
      return new RecordReader(trace, vm).read();
    } finally {
      Raw.UNSAFE.putIntVolatile(null, trace + Trace.STATE, Trace.IDLE);
      Native.syscall(Hooks.FUTEX, trace, FUTEX_WAKE, 1, 0, 0, 0);
    }
  }

  public Taken lastTaken() {
    return Objects.requireNonNull(taken);
  }

  public boolean isOpen() {
    return Raw.UNSAFE.getLongVolatile(null, open) != 0;
  }

  /** From now on C2 waits for nobody. Any thread may call this, and it ends an {@link #await}. */
  @Override
  public void close() {
    Raw.UNSAFE.putLongVolatile(null, open, 0);
    Native.syscall(WRITE, writeEnd, nothing, Long.BYTES, 0, 0, 0);
  }
}
