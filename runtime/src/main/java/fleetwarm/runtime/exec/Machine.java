package fleetwarm.runtime.exec;

import fleetwarm.runtime.HeapLimit;
import fleetwarm.runtime.model.Frame;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.LinkException;
import fleetwarm.runtime.model.LinkedCode;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Routine;
import fleetwarm.runtime.model.Sizes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;

/**
 * The guest's stack, and the one place where a call finds its tier.
 *
 * <p>To call a routine, take {@link #frameAt} the caller's depth plus one, put the arguments in it
 * and pass it to {@link #call}. An inlined call skips a depth, so the stack overflows at the same
 * call in every tier.
 */
public final class Machine {
  /** The depth at which a call throws {@code StackOverflowError}. */
  public static final int DEPTH_LIMIT = 25_000;

  /** So many frames fit well into the {@link Headroom}. */
  private static final int MAX_FRAMES_ADDED = 1024;

  /** How far the requests that a guest keeps may take it over its limit. */
  private static final long EXCESS_OF_REQUESTS = 4 << 20;

  public final Modules modules;
  public final Throwables throwables;
  public final Heap heap;

  final Interpreter interpreter;
  final Executor executor;
  final Deoptimizer deoptimizer;
  Tier tier = new Tier() {};

  private final Initializer initializer;
  private final Headroom headroom = new Headroom();
  private final Quota quota;
  private Frame[] frames = {};

  /** Set once the runtime's own work has been cut short for lack of memory. */
  private boolean exhausted;

  public Machine(Modules modules, HeapLimit limit) {
    this.modules = modules;
    this.quota = new Quota(modules, limit, headroom);
    this.throwables = new Throwables(modules, quota);
    this.heap = new Heap(modules, throwables, quota);
    this.initializer = new Initializer(this);
    this.interpreter = new Interpreter(this);
    this.deoptimizer = new Deoptimizer(this);
    this.executor = new Executor(this);
  }

  public HeapLimit heapLimit() {
    return quota.limit;
  }

  public void setTier(Tier tier) {
    this.tier = tier;
  }

  /** Returns how many running optimized frames have gone back to the interpreter. */
  public long framesDeoptimized() {
    return deoptimizer.frames;
  }

  public Frame frameAt(int depth) {
    return depth < frames.length ? frames[depth] : deepen(depth);
  }

  private Frame deepen(int depth) {
    if (depth >= DEPTH_LIMIT) {
      throw throwables.make("StackOverflowError", null);
    }
    if (!headroom.isFree()) {
      throw throwables.outOfMemory();
    }
    return grow(depth);
  }

  /** Returns the frame of an inlined call. That call has begun, so this cannot fail it. */
  Frame inlinedFrameAt(int depth) {
    return depth < frames.length ? frames[depth] : grow(depth);
  }

  private Frame grow(int depth) {
    int first = frames.length;
    int added = Math.min(depth + 32, MAX_FRAMES_ADDED);
    frames = Arrays.copyOf(frames, Math.min(DEPTH_LIMIT, depth + added));
    for (int i = first; i < frames.length; i++) {
      frames[i] = new Frame(i);
    }
    return frames[depth];
  }

  /** Runs a routine. A reference result is left for {@link Frame#takeResult}. */
  public long call(Routine routine, Frame frame) {
    try {
      return callInItsTier(routine, frame);
    } catch (OutOfMemoryError e) {
      exhausted = true;
      throw e;
    } finally {
      frame.end(routine.argumentSlots);
    }
  }

  private long callInItsTier(Routine routine, Frame frame) {
    LinkedCode code = routine.code;
    return code != null && fits(code, frame)
        ? executor.run(code, frame)
        : callSlowly(routine, frame);
  }

  static boolean fits(LinkedCode code, Frame frame) {
    return frame.depth + code.depth < DEPTH_LIMIT;
  }

  private long callSlowly(Routine routine, Frame frame) {
    if (!routine.hasBody()) {
      return callNative(routine, frame);
    }
    if (routine.code == null && --routine.callsUntilAttention < 0) {
      tier.called(routine);
      if (routine.code != null) {
        return callInItsTier(routine, frame);
      }
    }
    return interpreter.enter(routine, frame);
  }

  private long callNative(Routine routine, Frame frame) {
    if (routine.is(Opcodes.ACC_ABSTRACT)) {
      throw throwables.make("AbstractMethodError", routine.toString());
    }
    StringBuilder builder = frame.refs[0] instanceof StringBuilder text ? text : null;
    int capacity = builder == null ? 0 : builder.capacity();
    int length = builder == null ? 0 : builder.length();
    long result;
    for (boolean first = true; ; first = false) {
      try {
        frame.repeatable = true;
        result = routine.nativeCode().call(frame);
        break;
      } catch (Thrown e) {
        throw e;
      } catch (LinkException e) {
        throw throwables.make(e);
      } catch (HostError e) {
        throw throwables.translate(e.error, routine);
      } catch (RuntimeException e) {
        throw throwables.translate(e, routine);
      } catch (OutOfMemoryError e) {
        makeRoom(e, first && frame.repeatable);
      }
    }
    if (builder != null
        && builder.capacity() > capacity
        && !quota.take(builder.capacity() - capacity)) {
      admitGrowth(builder, routine.name.equals("insert") ? (int) frame.prims[1] : length, length);
    }
    Object made = frame.result();
    if (made != null && made != frame.refs[0] && !quota.take(Sizes.ofResult(made))) {
      admitResult(frame);
    }
    return result;
  }

  /** Takes back what was added at {@code at}, if that has made the builder too large. */
  private void admitGrowth(StringBuilder builder, int at, int oldLength) {
    try {
      admitSlowly(builder);
    } catch (Thrown outOfMemory) {
      builder.delete(at, at + builder.length() - oldLength).trimToSize();
      throw outOfMemory;
    }
  }

  private void admitResult(Frame frame) {
    Object made = frame.takeResult();
    if (!(made instanceof GuestModule)) {
      admitSlowly(made);
    }
    frame.answer(made);
  }

  /**
   * Throws the guest's {@code OutOfMemoryError} if a value that has just been counted takes it over
   * its limit.
   */
  void admit(Object made) {
    if (!quota.take(0)) {
      admitSlowly(made);
    }
  }

  private void admitSlowly(@Nullable Object made) {
    List<@Nullable Object[]> roots = DeadReferences.clear(frames);
    roots.add(new Object[] {made});
    if (!quota.fits(roots, 0)) {
      throw throwables.outOfMemory();
    }
    if (!headroom.isFree()) {
      giveUpMemory();
      if (!headroom.isFree()) {
        throw throwables.outOfMemory();
      }
    }
  }

  /**
   * Counts a request, between two calls. A guest with a full heap still gets it, as it may be the
   * one that frees memory. Throws the host's {@link OutOfMemoryError} if the guest keeps too many.
   */
  public void admitRequest(String request) {
    if (!quota.take(Sizes.ofResult(request))
        && !quota.fits(List.<@Nullable Object[]>of(new Object[] {request}), EXCESS_OF_REQUESTS)) {
      throw new OutOfMemoryError("the guest keeps more requests than its heap holds");
    }
  }

  /**
   * Deals with an allocation for the guest that the host has failed: returns if it is worth another
   * attempt, and otherwise throws the guest's {@code OutOfMemoryError}. A failure anywhere else may
   * have left a change of fact half done, so it goes on up and ends the process.
   */
  void makeRoom(OutOfMemoryError failure, boolean mayRepeat) {
    if (exhausted) {
      throw failure;
    } else if (!mayRepeat) {
      throw throwables.outOfMemory();
    }
    DeadReferences.clear(frames);
    giveUpMemory();
  }

  private void giveUpMemory() {
    try {
      tier.giveUpMemory();
    } catch (OutOfMemoryError e) {
      exhausted = true;
      throw e;
    }
  }

  /**
   * Throws the host's {@link OutOfMemoryError} if the host's heap or the guest's is full. Only
   * between two calls.
   */
  public void requireHeadroom() {
    headroom.require();
    if (!quota.take(0) && !quota.fits(List.of(), 0)) {
      throw new OutOfMemoryError("the guest's heap is full");
    }
  }

  /** Tells whether the host's heap has room for the runtime's own work. */
  public boolean hasHeadroom() {
    return headroom.isFree();
  }

  /** Counts memory that the build takes in every run of this guest. See {@link HeapLimit}. */
  public void countBuild(long hostBytes) {
    quota.countBuild(hostBytes);
  }

  /** Returns what a virtual call of {@code resolved} runs on an object of the given type. */
  public Routine select(Routine resolved, GuestModule receiver) {
    Routine target = receiver.dispatch.selectCached(resolved);
    if (target == null) {
      throw throwables.make(receiver.dispatch.refusal(resolved));
    }
    return target;
  }

  /** Makes a virtual call whose receiver and arguments are in {@code frame}. */
  public long callVirtual(Routine resolved, Frame frame) {
    @Nullable Object receiver = frame.refs[0];
    return call(select(resolved, modules.typeOf(throwables.nonNull(receiver))), frame);
  }

  /** Initializes a module, unless that is done or under way, for a caller at the given depth. */
  public void initialize(GuestModule module, int callerDepth) {
    if (!module.isUsable()) {
      try {
        initializer.initialize(module, callerDepth + 1);
      } catch (OutOfMemoryError e) {
        exhausted = true;
        throw e;
      }
    }
  }
}
