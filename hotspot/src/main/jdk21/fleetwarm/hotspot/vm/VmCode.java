package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;

/** Reads the header of a blob in the code cache. That of JDK 25 says what each method does. */
public final class VmCode {
  /** What a compiled method starts with. */
  public static final long KIND_OF_METHOD = kind(Unexported.NMETHOD_VTABLE);

  private static final long START = VmTables.offset("CodeBlob::_code_begin");
  private static final long METADATA = VmTables.offset("nmethod::_metadata_offset");

  private VmCode() {}

  public static long startOf(long blob) {
    return Raw.word(blob + START);
  }

  public static Word startOf(Procedure p, Word blob) {
    return p.load(blob, START);
  }

  public static Word objectBytesOf(Procedure p, Word code) {
    return p.subtract(p.load(code, METADATA, 4), p.load(code, "CodeBlob::_data_offset", 4));
  }

  public static Word metadataOf(Procedure p, Word code) {
    return p.add(code, p.load(code, METADATA, 4));
  }

  /** The address of its table with a {@code PcDesc} for each call. */
  public static Word callsOf(Procedure p, Word code) {
    return p.add(code, p.load(code, "nmethod::_scopes_pcs_offset", 4));
  }

  public static Word callsEndOf(Procedure p, Word code) {
    return p.add(code, p.load(code, "nmethod::_dependencies_offset", 4));
  }

  public static Word scopesOf(Procedure p, Word code) {
    return p.load(code, "CompiledMethod::_scopes_data_begin");
  }

  public static Word metadataBytesOf(Procedure p, Word code) {
    return p.subtract(scopesOf(p, code), metadataOf(p, code));
  }

  /** Code that lists them bets on each, its own method too, and these bets come first. */
  public static void jumpUnlessListsInlined(Procedure p, Word code, Label target) {
    Word bets = p.add(code, p.load(code, "nmethod::_dependencies_offset", 4));
    Word kind = p.and(p.load(bets, 0, 1), Unpublished.DEPENDENCY_KIND_BITS);
    p.jumpIf(kind, Test.UNEQUAL, Word.of(Unpublished.DEPENDENCY_ON_BYTECODE), target);
  }

  public static void jumpIfMethod(Procedure p, Word blob, Label target) {
    p.jumpIf(p.load(blob, 0), Test.EQUAL, Word.of(KIND_OF_METHOD), target);
  }

  public static void jumpIfSafepoint(Procedure p, Word blob, Label target) {
    p.jumpIf(p.load(blob, 0), Test.EQUAL, Word.of(kind(Unexported.SAFEPOINT_BLOB_VTABLE)), target);
  }

  /** This VM's pass gives all blobs. */
  public static long forMethods(long function) {
    Procedure p = new Procedure();
    Label method = p.label();
    jumpIfMethod(p, p.argument(1), method);
    p.give(Word.ZERO);
    p.mark(method);
    p.passTo(function);
    return p.finish();
  }

  private static long kind(String table) {
    return Libjvm.symbol(table) + 2 * Long.BYTES;
  }
}
