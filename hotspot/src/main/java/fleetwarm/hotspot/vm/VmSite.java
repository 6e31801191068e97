package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Raw;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One instruction, and what the VM made of it when the service first ran it. */
public final class VmSite {
  public final int bci;
  public final int opcode;
  private final Bytecode code;
  private final VmPool pool;
  private final int index;

  VmSite(Bytecode code, int bci) {
    this.code = code;
    this.bci = bci;
    opcode = code.opcode(bci);
    pool = code.method.holder.pool;
    index = code.poolIndex(bci);
  }

  public boolean isFieldAccess() {
    return opcode >= Bytecode.GETSTATIC && opcode <= Bytecode.PUTFIELD;
  }

  /** Other than a dynamic one. */
  public boolean isCall() {
    return opcode >= Bytecode.INVOKEVIRTUAL && opcode <= Bytecode.INVOKEINTERFACE;
  }

  /** Tells whether it is a dynamic call, or one through a method handle or a variable handle. */
  public boolean callsHandle() {
    return opcode == Bytecode.INVOKEDYNAMIC || code.rawOpcode(bci) == Bytecode.INVOKEHANDLE;
  }

  /** Tells whether it pushes an object other than a class, or a computed constant. */
  public boolean loadsObject() {
    return opcode >= Bytecode.LDC
        && opcode <= Bytecode.LDC2_W
        && (code.isRewritten(bci) || isComputed());
  }

  public boolean loadsLiteral() {
    return pool.tagAt(index) == VmPool.STRING;
  }

  public boolean isComputed() {
    return pool.tagAt(index) == VmPool.DYNAMIC;
  }

  /** The internal name of the class that it refers to, itself or by a member; or "". */
  public String className() {
    int entry = classEntry();
    return entry != 0 && pool.tagAt(entry) == VmPool.CLASS ? pool.classNameAt(entry) : "";
  }

  /** That class or its elements' class, if the pool has it. No loader need have been asked. */
  public @Nullable Class<?> resolvedClass() {
    Class<?> type = pool.classAt(classEntry());
    while (type != null && type.isArray()) {
      type = type.getComponentType();
    }
    return type;
  }

  boolean hasFailed() {
    return pool.hasFailedAt(classEntry());
  }

  public String memberName() {
    return pool.memberNameAt(index);
  }

  public String descriptor() {
    return pool.descriptorAt(index);
  }

  /** For a dynamic call: see {@link VmPool#bootstrapClassAt}. */
  public String bootstrapClass() {
    return pool.bootstrapClassAt(index);
  }

  /** For a dynamic call: the texts and the names of classes among its bootstrap's arguments. */
  public List<String> bootstrapTexts() {
    return pool.bootstrapTextsAt(index);
  }

  /** Tells whether no branch lies between it and a throw. */
  public boolean leadsToThrow() {
    return code.leadsToThrow(bci);
  }

  /** Tells whether the VM has resolved this field access or call. */
  public boolean isResolved() {
    if (!isCall() && !isFieldAccess() && opcode != Bytecode.INVOKEDYNAMIC) {
      return false;
    }
    int row = code.tableIndex(bci);
    if (isCall()) {
      return Raw.UNSAFE.getCharVolatile(null, pool.callRow(row) + Unpublished.CALL_ENTRY_BYTECODES)
          != 0;
    }
    return Raw.UNSAFE.getLongVolatile(
            null,
            isFieldAccess()
                ? pool.fieldRow(row) + Unpublished.MEMBER_ENTRY_TARGET
                : pool.dynamicRow(row))
        != 0;
  }

  /** The object that the VM passes to this call as a hidden argument, once the call is linked. */
  public @Nullable Object appendix() {
    if (!callsHandle() || !isResolved()) {
      return null;
    }
    if (opcode == Bytecode.INVOKEDYNAMIC) {
      return pool.reference(Raw.u2(linkage() + Unpublished.DYNAMIC_ENTRY_APPENDIX));
    }
    return (Raw.u1(linkage() + Unpublished.CALL_ENTRY_FLAGS) & Unpublished.CALL_ENTRY_HAS_APPENDIX)
            == 0
        ? null
        : pool.reference(Raw.u2(linkage() + Unpublished.CALL_ENTRY_APPENDIX));
  }

  /** The method that a call of a handle was linked to. */
  public @Nullable VmMethod callee() {
    int target = opcode == Bytecode.INVOKEDYNAMIC ? 0 : Unpublished.MEMBER_ENTRY_TARGET;
    return callsHandle() && isResolved()
        ? code.method.holder.vm.methodAt(Raw.word(linkage() + target))
        : null;
  }

  /** The address of the method that a call was linked to, or 0 as for most virtual calls. */
  public long linkedMethod() {
    return isCall() && isResolved() ? Raw.word(linkage() + Unpublished.MEMBER_ENTRY_TARGET) : 0;
  }

  /** What this instruction pushes, once it has run. */
  public @Nullable Object constant() {
    return loadsObject() && code.isRewritten(bci) ? pool.reference(code.tableIndex(bci)) : null;
  }

  /**
   * Stores a literal in the pool of each of these loads that has its text, as running them would.
   * Tells whether there was one. See {@link VmStrings#mayBeLiteral}.
   */
  public static boolean resolveLiteral(List<VmSite> loads, String literal) {
    byte[] text = VmSymbol.bytesOf(literal);
    boolean isLoaded = false;
    for (VmSite load : loads) {
      if (VmSymbol.is(load.pool.symbolAt(load.index), text)) {
        load.pool.resolveReference(load.code.tableIndex(load.bci), literal);
        isLoaded = true;
      }
    }
    return isLoaded;
  }

  private int classEntry() {
    return isFieldAccess() || isCall() ? pool.classOfMember(index) : index;
  }

  private long linkage() {
    int row = code.tableIndex(bci);
    return opcode == Bytecode.INVOKEDYNAMIC ? pool.dynamicRow(row) : pool.callRow(row);
  }
}
