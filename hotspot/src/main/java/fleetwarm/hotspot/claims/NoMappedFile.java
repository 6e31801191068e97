package fleetwarm.hotspot.claims;

import fleetwarm.claims.Claim;
import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.install.RawAccessors;
import fleetwarm.hotspot.install.Reliances;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.AnyThread;
import fleetwarm.hotspot.vm.VmProcedure;

/**
 * The service has mapped no file, so none of its accesses to memory can fault. After such a fault
 * the interpreter throws at once, but compiled code goes on with a wrong value.
 *
 * <p>{@code heap.so} sees each call of {@code mmap}, be it the JDK's or a library's. It keeps two
 * words: whether no file has been mapped, and a hook that it calls before it maps one. Each side
 * writes its word before it reads the other's, so a check fails or the hook discards the code.
 */
public final class NoMappedFile extends Claim<World> {
  /** The form of the symbol that marks code with this claim. */
  public static final byte MARK = Image.RAW_ACCESS;

  // The places of the two words.
  public static final int HOLDS = 0;
  public static final int HOOK = Long.BYTES;

  /** Sets the hook. Call it once, before the claim is checked. */
  public static void watch() {
    long words = words();
    if (words == 0) {
      return;
    }
    VmProcedure discard = new VmProcedure();
    discard.code.call(Reliances.discarder(), Word.of(MARK));
    discard.code.call(RawAccessors.discarder(), Word.ZERO);
    // Only now, for the sake of a second thread that maps a file.
    discard.code.store(Word.of(words), HOOK, Word.ZERO);
    long hook = AnyThread.functionFor(discard.finish());
    Raw.UNSAFE.putLongVolatile(null, words + HOOK, hook);
    if (!holds()) {
      Native.call(hook, 0, 0, 0);
    }
  }

  /** For another hook, which takes it for true in a JVM without {@code heap.so}. */
  public static void jumpIfItHolds(Procedure p, Label target) {
    long words = words();
    p.jumpUnlessZero(words == 0 ? Word.ONE : p.load(Word.of(words), HOLDS), target);
  }

  public static boolean holds() {
    long words = words();
    return words != 0 && Raw.UNSAFE.getLongVolatile(null, words + HOLDS) != 0;
  }

  /** Their address, or 0 in a JVM without {@code heap.so}. */
  private static long words() {
    return Native.callOwn("mappings");
  }

  @Override
  public Verdict check(World world, Watch watch) {
    return NameClaim.settled(holds());
  }

  @Override
  protected void write(ByteWriter out) {
    out.u8(JvmClaims.NO_MAPPED_FILE);
  }

  @Override
  public String describe() {
    return "the service has mapped no file";
  }

  @Override
  public String observed(World world) {
    return "it has called FileChannel.map, or a native library has called mmap, and this code would"
        + " go on after a fault in that file";
  }
}
