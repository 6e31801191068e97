package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;

/** Reads the header of a blob in the code cache. Each JDK has such a class. */
public final class VmCode {
  private static final long START = VmTables.offset("CodeBlob::_code_offset");

  private VmCode() {}

  /** The address of its first instruction. */
  public static long startOf(long blob) {
    return blob + Raw.i4(blob + START);
  }

  public static Word startOf(Procedure p, Word blob) {
    return p.add(blob, p.load(blob, START, 4));
  }

  /** The size of a compiled method's table of objects. */
  public static Word objectBytesOf(Procedure p, Word code) {
    return p.load(code, Unpublished.CODE_OOPS_SIZE, 2);
  }

  /** The address of its table with a {@code PcDesc} for each call. */
  public static Word callsOf(Procedure p, Word code) {
    return p.add(p.load(code, Header.SCOPES), p.load(code, Header.PCS_OFFSET, 4));
  }

  public static Word callsEndOf(Procedure p, Word code) {
    return p.add(p.load(code, Header.SCOPES), p.load(code, Header.SCOPE_DATA_OFFSET, 4));
  }

  /** The address from which a {@code PcDesc} counts the place of its scope. */
  public static Word scopesOf(Procedure p, Word code) {
    return callsEndOf(p, code);
  }

  /** The address of its table of classes and methods. */
  public static Word metadataOf(Procedure p, Word code) {
    return p.add(
        p.load(code, "CodeBlob::_mutable_data"), p.load(code, "CodeBlob::_relocation_size", 4));
  }

  public static Word metadataBytesOf(Procedure p, Word code) {
    return p.load(code, Unpublished.CODE_METADATA_SIZE, 2);
  }

  /** For code whose table may lack a method that it has inlined. This VM makes none. */
  public static void jumpUnlessListsInlined(Procedure p, Word code, Label target) {}

  public static void jumpIfMethod(Procedure p, Word blob, Label target) {
    jumpIfKind(p, blob, "Nmethod", target);
  }

  /** For a blob that takes a thread from a poll into the VM. */
  public static void jumpIfSafepoint(Procedure p, Word blob, Label target) {
    jumpIfKind(p, blob, "Safepoint", target);
  }

  /** What the VM's pass over all code must call, so that a function sees each compiled method. */
  public static long forMethods(long function) {
    return function;
  }

  private static void jumpIfKind(Procedure p, Word blob, String kind, Label target) {
    Word wanted = Word.of(VmTables.constant("CodeBlobKind::".concat(kind)));
    p.jumpIf(p.load(blob, "CodeBlob::_kind", 1), Test.EQUAL, wanted, target);
  }
}
