package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Make;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.protocol.Hash;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * A class's shape is the digest of all that code relies on without running its methods: its loader,
 * module, version, flags, layout, nest, members and supertypes, and theirs. Methods count in any
 * order, as the VM sorts them differently in each process.
 */
final class Shapes {
  private static final long ACCESS = VmTables.offset("Klass::_access_flags");
  private static final long VM_FLAGS = VmTables.offset("Klass::_misc_flags._flags");
  private static final long MODIFIERS =
      Make.FOLDS_MODIFIERS_UNSEEN ? VmTables.offset("Klass::_modifier_flags") : 0;
  private static final long SIZE = VmTables.offset("Klass::_layout_helper");
  private static final long SUPER_CHECK = VmTables.offset("Klass::_super_check_offset");
  private static final long CHECKED_BY_HASH = VmTables.offset("Klass::_secondary_super_cache");
  private static final long HASH_SLOT = VmTables.offset("Klass::_hash_slot");
  private static final long LOADER_DATA = VmTables.offset("Klass::_class_loader_data");
  private static final long UNLOADS_ALONE =
      VmTables.offset("ClassLoaderData::_has_class_mirror_holder");
  private static final long NEST_HOST = VmTables.offset("InstanceKlass::_nest_host_index");
  private static final long NEST_MEMBERS = VmTables.offset("InstanceKlass::_nest_members");
  private static final long SHORTS = VmTables.offset("Array<u2>::_data");

  /** A class has no more methods than so many bits can number. */
  private static final int INDEX_BITS = 16;

  private Shapes() {}

  static Hash of(VmClass type) {
    boolean isKept = FormClasses.keep(type);
    if (type.holdsOnlyForms()) {
      return FormClasses.SHAPE;
    }
    Class<?> mirror = type.mirror();
    long klass = type.klass;
    List<VmClass> supertypes = type.supertypes();
    Hash[] inherited = new Hash[supertypes.size()];
    for (int i = 0; i < inherited.length; i++) {
      inherited[i] = supertypes.get(i).shape(); // First, as it uses the transcript too.
    }
    Transcript out = type.vm.transcript.begin().bytes(type.loader().labelBytes());
    if (VmClass.hasStableName(mirror)) {
      String module = mirror.getModule().getName();
      out.symbol(Raw.word(klass + VmClass.NAME));
      out.bytes((module == null ? "" : module).getBytes(StandardCharsets.UTF_8));
    } else {
      out.number(0);
    }
    int superCheck = Raw.i4(klass + SUPER_CHECK);
    out.number(type.pool.classFileVersion()).number(Raw.i4(klass + SIZE)).number(superCheck);
    out.number(superCheck == CHECKED_BY_HASH ? Raw.u1(klass + HASH_SLOT) : 0);
    out.number(Raw.u2(klass + ACCESS)).number(Raw.u1(klass + VM_FLAGS));
    if (Make.FOLDS_MODIFIERS_UNSEEN) {
      out.number(Raw.i4(klass + MODIFIERS));
    }
    out.number(isKept ? 0 : Raw.u1(Raw.word(klass + LOADER_DATA) + UNLOADS_ALONE));
    out.number(mirror.isRecord() ? 1 : 0); // C2 then trusts its final fields.
    writeNest(type, out);
    writeMethods(type, out);
    List<VmField> fields = type.fields();
    out.number(fields.size());
    for (int i = 0; i < fields.size(); i++) {
      fields.get(i).write(out);
    }
    for (Hash shape : inherited) {
      out.bytes(shape.bytes());
    }
    return out.hash();
  }

  /** An agent's redefinition may not change the nest, so the old pool has these too. */
  private static void writeNest(VmClass type, Transcript out) {
    int host = Raw.u2(type.klass + NEST_HOST);
    long nest = Raw.word(type.klass + NEST_MEMBERS);
    int count = nest == 0 ? 0 : Raw.i4(nest);
    out.number(count).number(host == 0 ? 0 : 1);
    if (host != 0) {
      type.pool.write(host, out);
    }
    for (int i = 0; i < count; i++) {
      type.pool.write(Raw.u2(nest + SHORTS + 2L * i), out);
    }
  }

  /** They are put in the order of their quick digests. A tie can only make equal shapes differ. */
  private static void writeMethods(VmClass type, Transcript out) {
    long[] symbols = type.methodSymbols();
    long[] order = new long[type.methodCount()];
    for (int i = 0; i < order.length; i++) {
      long digest =
          Digest.mix(VmSymbol.digest(symbols[2 * i]), VmSymbol.digest(symbols[2 * i + 1]));
      long key = digest << INDEX_BITS | i;
      // The JDK's sort would make classes for its lambdas on this thread.
      int at = -Arrays.binarySearch(order, 0, i, key) - 1;
      System.arraycopy(order, at, order, at + 1, i - at);
      order[at] = key;
    }
    out.number(order.length);
    for (long key : order) {
      int i = (int) key & ((1 << INDEX_BITS) - 1);
      out.symbol(symbols[2 * i]).symbol(symbols[2 * i + 1]);
      out.number(VmMethod.accessOf(type.methodAddress(i)));
    }
  }
}
