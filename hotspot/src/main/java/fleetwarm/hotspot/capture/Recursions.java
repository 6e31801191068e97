package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.capture.Refusal.Reason;
import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.record.Compilation;
import fleetwarm.hotspot.vm.Bytecode;
import fleetwarm.hotspot.vm.Unsigned5;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmSite;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * Refuses code that would take more stack for a recursion than the interpreter does. A frame of
 * C2's has room for all that it has inlined, even while a call is under way. Only a cycle that
 * shows within one compile is seen.
 */
final class Recursions {
  /** What each of the interpreter's frames has beside its locals, operands and monitors. */
  private static final int FIXED_WORDS = 11;

  private static final int PC_BYTES = VmTables.sizeOf("PcDesc");
  private static final int PC_OFFSET = (int) VmTables.offset("PcDesc::_pc_offset");
  private static final int PC_SCOPE = (int) VmTables.offset("PcDesc::_scope_decode_offset");

  /** A method that is under way at a call, and the offset of its instruction. */
  private record Scope(VmMethod method, int bci) {}

  private Recursions() {}

  /** The calls are given by where they return to. The blob's header must still be C2's. */
  static void requireSmallFrame(Compilation compilation, Blob blob, BitSet returns) throws Refusal {
    ByteBuffer pcs =
        ByteBuffer.wrap(compilation.parts()[Image.SCOPES]).order(ByteOrder.LITTLE_ENDIAN);
    int data = blob.i4(Header.SCOPE_DATA_OFFSET);
    for (int at = blob.i4(Header.PCS_OFFSET); at + PC_BYTES <= data; at += PC_BYTES) {
      int pc = pcs.getInt(at + PC_OFFSET);
      if (pc >= 0 && returns.get(pc)) {
        List<Scope> scopes = scopesAt(compilation, data, pcs.getInt(at + PC_SCOPE));
        if (blob.i4(Header.FRAME_WORDS) > interpretedWords(scopes) && recurses(scopes)) {
          throw new Refusal(
              Reason.RECURSION, "it may call itself, and takes more stack than the interpreter");
        }
      }
    }
  }

  /** From the method that has the call to the one that was compiled. */
  private static List<Scope> scopesAt(Compilation compilation, int data, int innermost) {
    List<Scope> scopes = new ArrayList<>();
    for (int at = innermost; at != 0; ) {
      Unsigned5 in = new Unsigned5(compilation.parts()[Image.SCOPES], data + at);
      at = in.next();
      Object method = Objects.requireNonNull(Bets.metadataAt(compilation, in.next()));
      scopes.add(new Scope((VmMethod) method, in.next() - 1));
    }
    return scopes;
  }

  /** The least that their frames would take. */
  private static int interpretedWords(List<Scope> scopes) {
    int words = 0;
    for (Scope scope : scopes) {
      words += FIXED_WORDS + scope.method.locals();
    }
    return words;
  }

  /** The call may lead to the compiled method, or to one that has led to it before. */
  private static boolean recurses(List<Scope> scopes) {
    Scope caller = scopes.getFirst();
    VmSite site = caller.method.bytecode().siteAt(caller.bci);
    if (site == null || !site.isCall()) {
      return false;
    }
    boolean leadsBack = false;
    for (Scope scope : scopes) {
      leadsBack |= scope.method.address == scopes.getLast().method.address;
      if (leadsBack && mayCall(caller.method, site, scope.method)) {
        return true;
      }
    }
    return false;
  }

  private static boolean mayCall(VmMethod caller, VmSite site, VmMethod callee) {
    if (!site.memberName().equals(callee.name())
        || !site.descriptor().equals(callee.descriptor())) {
      return false;
    }
    Class<?> named = caller.holder.loader().asked(site.className());
    Class<?> holder = callee.holder.mirror();
    boolean selects =
        site.opcode == Bytecode.INVOKEVIRTUAL || site.opcode == Bytecode.INVOKEINTERFACE;
    return named == null
        || holder.isAssignableFrom(named)
        || (selects && mayShareASubclass(named, holder));
  }

  private static boolean mayShareASubclass(Class<?> named, Class<?> holder) {
    return named.isAssignableFrom(holder) || named.isInterface() || holder.isInterface();
  }
}
