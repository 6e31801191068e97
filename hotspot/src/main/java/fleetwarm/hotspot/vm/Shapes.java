package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import java.util.List;

/**
 * A class's shape is the digest of all that code relies on without running its methods: its loader,
 * module, version, flags, layout, nest, members and supertypes, and theirs. Members count in any
 * order, as the VM sorts them differently in each process.
 */
final class Shapes {
  private static final long ACCESS = VmTables.offset("Klass::_access_flags");
  private static final long VM_FLAGS = VmTables.offset("Klass::_misc_flags._flags");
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

  private Shapes() {}

  static long of(VmClass type) {
    Class<?> mirror = type.mirror();
    long klass = type.klass;
    long digest = Digest.mix(type.loader().labelDigest, type.pool.classFileVersion());
    if (VmClass.hasStableName(mirror)) {
      String module = mirror.getModule().getName();
      digest = Digest.mix(digest, VmSymbol.digest(Raw.word(klass + VmClass.NAME)));
      digest = Digest.mix(digest, module == null ? 0 : module.hashCode());
    }
    int superCheck = Raw.i4(klass + SUPER_CHECK);
    int slot = superCheck == CHECKED_BY_HASH ? Raw.u1(klass + HASH_SLOT) : 0;
    int unloadsAlone = Raw.u1(Raw.word(klass + LOADER_DATA) + UNLOADS_ALONE);
    digest = Digest.mix(digest, (long) Raw.i4(klass + SIZE) << 32 | superCheck << 8 | slot);
    digest =
        Digest.mix(
            digest, Raw.u2(klass + ACCESS) << 16 | Raw.u1(klass + VM_FLAGS) << 8 | unloadsAlone);
    digest = Digest.mix(digest, members(type));
    List<VmClass> supertypes = type.supertypes();
    for (int i = 0; i < supertypes.size(); i++) {
      digest = Digest.mix(digest, supertypes.get(i).shape());
    }
    return digest;
  }

  private static long members(VmClass type) {
    int host = Raw.u2(type.klass + NEST_HOST);
    long nest = Raw.word(type.klass + NEST_MEMBERS);
    long sum = host == 0 ? 0 : type.pool.digestAt(host);
    // An agent's redefinition may not change the nest, so the old pool has these too.
    for (int i = 0, count = nest == 0 ? 0 : Raw.i4(nest); i < count; i++) {
      sum += type.pool.digestAt(Raw.u2(nest + SHORTS + 2L * i));
    }
    int[] keys = type.methodKeys();
    for (int i = 0; i < keys.length; i++) {
      sum += Digest.mix(keys[i], (long) VmMethod.accessOf(type.methodAddress(i)) << 32);
    }
    List<VmField> fields = type.fields();
    for (int i = 0; i < fields.size(); i++) {
      sum += fields.get(i).digest();
    }
    return sum;
  }
}
