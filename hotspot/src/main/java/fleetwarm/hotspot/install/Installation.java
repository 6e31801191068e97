package fleetwarm.hotspot.install;

import fleetwarm.codec.MalformedException;
import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.Exclusions;
import fleetwarm.hotspot.vm.FormClasses;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmEncodings;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmSite;
import fleetwarm.hotspot.vm.VmStrings;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes an image, whose claims all hold, the code of its method. */
public final class Installation {
  /** What came of it. */
  public enum Outcome {
    INSTALLED,
    /** A class that it names has been unloaded. */
    UNLOADED,
    /** Two of its constants are one object here. */
    SAME_OBJECTS,
    /** One of C2's bets on the class hierarchy or on a call site is false here. */
    LOST_BET,
    /** A method in it has failed to link, which may have happened since its claims were checked. */
    FAILED_LINK,
    /** This JVM's options forbid C2 some intrinsic in this method, or to inline what it has. */
    FORBIDDEN,
    /** The method has C2's code already, which was to stay. */
    TOO_LATE,
    /** It was to give way to C1's code, which the method has or has asked for. */
    YIELDED,
    /** The claims must be checked again. */
    REDEFINED,
    /** A debugger has come. */
    DEBUGGED,
    NO_ROOM
  }

  /** With HotSpot's number for the code, if it is installed. */
  public record Result(Outcome outcome, int compileId) {}

  private static final Outcome[] OUTCOMES = Outcome.values();
  private static final long PROCEDURE = new InstallProcedure().finish();

  /** A JVM without C1 has no part of the code cache for it. */
  private static final int COLD_HEAP =
      Native.call(
                  Libjvm.symbol(Unexported.CODE_CACHE_GET_CODE_HEAP),
                  Unpublished.CODE_HEAP_PROFILED,
                  0,
                  0)
              != 0
          ? Unpublished.CODE_HEAP_PROFILED
          : Unpublished.CODE_HEAP_NOT_PROFILED;

  /** Those of no class, which C2 adds to join strings. By their names' ids. */
  private static final LongMap<String> LITERALS = new LongMap<>();

  private Installation() {}

  public static Result install(Image image, VmMethod method, World world) {
    return install(image, method, world, Precedence.OVER_C1, /* isCold= */ false);
  }

  /**
   * Cold code goes among C1's, so that the hot code lies on fewer pages:
   * journal/the-receivers-loss.md.
   */
  public static Result install(
      Image image, VmMethod method, World world, Precedence precedence, boolean isCold) {
    if (!(world.valueOf(image.symbols()[0]) instanceof VmMethod owner)) {
      return new Result(Outcome.UNLOADED, 0);
    }
    if (owner.address != method.address || image.sizes()[Image.BLOB] <= Header.BYTES) {
      throw new MalformedException("the code is another method's");
    }
    long plan = Raw.UNSAFE.allocateMemory(Plan.sizeFor(image));
    try {
      Object[] found = new Object[image.symbols().length];
      Outcome outcome = resolve(image, world, found, plan + Plan.VALUES);
      if (outcome != null) {
        return new Result(outcome, 0);
      }
      if (Exclusions.changesIntrinsics(method) || hasForbiddenInlining(image, method, found)) {
        return new Result(Outcome.FORBIDDEN, 0);
      }
      keepLiterals(image, world, found);
      Descents.guard(image, method, found);
      Plan.write(plan, image, found, world.vm.redefinitions(), precedence);
      Raw.UNSAFE.putLong(
          null, plan + Plan.HEAP, isCold ? COLD_HEAP : Unpublished.CODE_HEAP_NOT_PROFILED);
      outcome = OUTCOMES[(int) Native.run(PROCEDURE, found, null, plan, method.address)];
      if (outcome == Outcome.INSTALLED) {
        InstallLog.write(method, Raw.word(plan + Plan.ENTRY));
      }
      return new Result(outcome, Raw.i4(plan + Plan.COMPILE_ID));
    } finally {
      Raw.UNSAFE.freeMemory(plan);
    }
  }

  /** Finds each symbol, and writes its value. Returns why that fails, or null. */
  private static @Nullable Outcome resolve(Image image, World world, Object[] found, long values) {
    byte[] forms = image.forms();
    for (int i = 0; i < found.length; i++) {
      Object symbol = world.valueOf(image.symbols()[i]);
      if (symbol == null) {
        return Outcome.UNLOADED;
      }
      if (symbol instanceof VmMethod method && method.hasFailedToLink()) {
        return Outcome.FAILED_LINK;
      }
      found[i] = symbol;
      if (forms[i] != Image.OBJECT) {
        Raw.UNSAFE.putLong(null, values + (long) Long.BYTES * i, valueOf(symbol, forms[i]));
        continue;
      }
      for (int other = 0; other < i; other++) {
        if (found[other] == symbol
            && forms[other] == Image.OBJECT
            && !FormClasses.isOne(symbol, world.vm)) {
          return Outcome.SAME_OBJECTS;
        }
      }
    }
    return null;
  }

  /**
   * A class keeps each literal that it has loaded. Shared code loads one without its class, and
   * neither code nor the VM's table of strings keeps an object alive.
   */
  private static synchronized void keepLiterals(Image image, World world, Object[] found) {
    List<VmSite> loads = null;
    for (int i = 0; i < found.length; i++) {
      if (found[i] instanceof String text && VmStrings.mayBeLiteral(text)) {
        loads = loads == null ? loadsOfLiterals(image, found) : loads;
        if (!VmSite.resolveLiteral(loads, text) && world.isLiteral(image.symbols()[i])) {
          LITERALS.put(image.symbols()[i], text);
        }
      }
    }
  }

  /** In the image's method, and in those that it has inlined. */
  private static List<VmSite> loadsOfLiterals(Image image, Object[] found) {
    List<VmSite> loads = new ArrayList<>();
    for (int i = 0; i < found.length; i++) {
      if ((i == 0 || image.forms()[i] == Image.INLINED)
          && found[i] instanceof VmMethod method
          && VmClass.isLinked(method.holder.mirror())) {
        method.bytecode().addLoadsOfLiterals(loads);
      }
    }
    return loads;
  }

  private static boolean hasForbiddenInlining(Image image, VmMethod method, Object[] found) {
    long[] inlined = new long[found.length];
    int count = 0;
    for (int i = 0; i < found.length; i++) {
      if (image.forms()[i] == Image.INLINED && found[i] instanceof VmMethod callee) {
        inlined[count++] = callee.address;
      }
    }
    return count > 0 && Exclusions.forbidsInlining(method, inlined, count);
  }

  private static long valueOf(Object symbol, byte form) {
    if (symbol instanceof Class<?> type) {
      long klass = VmClass.addressOf(type);
      return form == Image.ADDRESS ? klass : VmEncodings.narrowClass(klass);
    }
    if (symbol instanceof VmMethod method) {
      return method.address;
    }
    if (symbol instanceof World.Address address) {
      return address.value();
    }
    throw new MalformedException("the code takes an object for an address");
  }
}
