package fleetwarm.hotspot.install;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.MethodWords;
import fleetwarm.hotspot.vm.Roots;
import fleetwarm.hotspot.vm.VmCompilers;

/**
 * The thread that makes a method hot asks C2 for it, and first loads the classes in its descriptor,
 * which runs other agents' transformers. This drops each request of our threads that would load
 * one. A thread of the service's that uses the method asks again.
 */
public final class OwnRequests {
  /** A word that is not 0 while all of our threads' requests to C2 are dropped. */
  private static final long SPARES_C2 = Raw.allocate(Long.BYTES);

  private OwnRequests() {}

  /**
   * For an instance that takes code. Its threads make methods of the JDK's hot for a moment, just
   * before their entries come. See journal/a-small-services-start.md.
   */
  public static void spareC2(boolean spares) {
    Raw.UNSAFE.putLongVolatile(null, SPARES_C2, spares && OwnCode.hasC1() ? 1 : 0);
  }

  /**
   * For the threads that this function calls ours, and for good. It also puts {@link OwnCode}'s
   * rules in force.
   */
  public static void filter(long isOwnThread) {
    long original = Detours.callee(Hook.POLICY_REQUEST);
    Procedure p = new Procedure();
    Label ask = p.label();
    Label unmapped = p.label();
    Word method = p.argument(0);
    Word level = p.argument(2);
    Word thread = p.argument(VmCompilers.AFTER_REASON);
    ForeignCode.jumpIfAbsent(p, unmapped);
    RawAccessors.dropUnearned(p, p.load(method, 0), isOwnThread, thread);
    p.mark(unmapped);
    OwnCode.keepFromC2(p, method, level);
    Label noStopgap = p.label();
    Stopgaps.dropProfile(p, method, p.argument(1), level, noStopgap);
    DescriptorClasses.loadIfHot(p, method, thread, isOwnThread);
    p.mark(noStopgap);
    p.jumpIf(p.low(level, 4), Test.UNEQUAL, Word.of(Header.TOP_LEVEL), ask);
    p.jumpIfZero(p.call(isOwnThread, thread), ask);
    Label drop = p.label();
    p.jumpUnlessZero(p.load(Word.of(SPARES_C2), 0), drop);
    jumpIfAllAreLoaded(p, p.load(method, 0), thread, ask);
    p.mark(drop);
    p.give(Word.ZERO);
    p.mark(ask);
    p.passTo(original);
    new Detours().redirect(Hook.POLICY_REQUEST, p.finish());
    OwnCode.compileEarly();
  }

  /** Looks each {@code Lname;} of the descriptor up, among what the method's loader has given. */
  private static void jumpIfAllAreLoaded(Procedure p, Word method, Word thread, Label loaded) {
    Word descriptor = MethodWords.descriptorOf(p, method);
    Word data = MethodWords.loaderOf(p, method);
    Word loader = Roots.lend(p, p.load(data, "ClassLoaderData::_class_loader"));
    Word at = p.add(descriptor, VmTables.offset("Symbol::_body"));
    Word end = p.add(at, p.load(descriptor, "Symbol::_length", 2));
    Word hash = p.buffer(Integer.BYTES);
    long find = Native.function("memchr");
    Label lacking = p.label();

    Label next = p.here();
    Word letter = p.call(find, at, Word.of('L'), p.subtract(end, at));
    p.jumpIfZero(letter, loaded);
    Word text = p.add(letter, 1);
    p.set(at, p.call(find, text, Word.of(';'), p.subtract(end, text)));
    Word name = p.call(Unexported.SYMBOL_TABLE_LOOKUP_ONLY, text, p.subtract(at, text), hash);
    p.jumpIfZero(name, lacking);
    Word type =
        p.call(Unexported.SYSTEM_DICTIONARY_FIND_INSTANCE_KLASS, thread, name, loader, Word.ZERO);
    p.call(Unexported.SYMBOL_DECREMENT_REFCOUNT, name);
    p.jumpUnlessZero(type, next);
    p.mark(lacking);
  }
}
