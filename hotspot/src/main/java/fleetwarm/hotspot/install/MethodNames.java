package fleetwarm.hotspot.install;

import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.VmTables;

/** Lets a hook read the VM's symbols for a method. */
final class MethodNames {
  private static final long BODY = VmTables.offset("Method::_constMethod");
  private static final long NAME = VmTables.offset("ConstMethod::_name_index");
  private static final long DESCRIPTOR = VmTables.offset("ConstMethod::_signature_index");
  static final int POOL_ENTRIES = VmTables.sizeOf("ConstantPool");

  private MethodNames() {}

  static Word nameOf(Procedure p, Word method) {
    return symbolOf(p, method, NAME);
  }

  static Word descriptorOf(Procedure p, Word method) {
    return symbolOf(p, method, DESCRIPTOR);
  }

  static Word poolOf(Procedure p, Word method) {
    return p.load(p.load(method, BODY), VmTables.offset("ConstMethod::_constants"));
  }

  static Word nameOfHolder(Procedure p, Word method) {
    Word holder = p.load(poolOf(p, method), VmTables.offset("ConstantPool::_pool_holder"));
    return p.load(holder, VmTables.offset("Klass::_name"));
  }

  private static Word symbolOf(Procedure p, Word method, long indexAt) {
    Word index = p.load(p.load(method, BODY), indexAt, 2);
    return p.load(p.add(poolOf(p, method), p.shift(index, 3)), POOL_ENTRIES);
  }
}
