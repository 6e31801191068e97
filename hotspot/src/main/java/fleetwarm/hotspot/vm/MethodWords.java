package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.VmTables;

/** Lets a hook read the VM's record of a method. */
public final class MethodWords {
  public static final int POOL_ENTRIES = VmTables.sizeOf("ConstantPool");

  private MethodWords() {}

  public static Word bodyOf(Procedure p, Word method) {
    return p.load(method, "Method::_constMethod");
  }

  public static Word poolOf(Procedure p, Word method) {
    return p.load(bodyOf(p, method), "ConstMethod::_constants");
  }

  public static Word holderOf(Procedure p, Word method) {
    return p.load(poolOf(p, method), "ConstantPool::_pool_holder");
  }

  /** The VM's record of the loader that has defined its class. */
  public static Word loaderOf(Procedure p, Word method) {
    return p.load(holderOf(p, method), "Klass::_class_loader_data");
  }

  public static Word nameOf(Procedure p, Word method) {
    return symbolOf(p, method, "ConstMethod::_name_index");
  }

  public static Word descriptorOf(Procedure p, Word method) {
    return symbolOf(p, method, "ConstMethod::_signature_index");
  }

  public static Word nameOfHolder(Procedure p, Word method) {
    return p.load(holderOf(p, method), "Klass::_name");
  }

  private static Word symbolOf(Procedure p, Word method, String indexField) {
    Word index = p.load(bodyOf(p, method), indexField, 2);
    return p.load(p.add(poolOf(p, method), p.shift(index, 3)), POOL_ENTRIES);
  }
}
