package fleetwarm.lab.baselines;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.runtime.model.Body;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Routine;
import java.util.List;
import org.objectweb.asm.Opcodes;

/** The bytes of one routine's profile: its switches, then its branches and calls in order. */
final class Counts {
  /** Any three types make a call's profile say "more than two". */
  private static final List<String> MANY =
      List.of("java/lang/Object", "java/lang/String", "java/lang/Class");

  private Counts() {}

  /** Returns no bytes for a routine that has nothing to count. */
  static byte[] write(Body body, Numbering<String> names) {
    ByteWriter out = new ByteWriter();
    for (int table = 0; table < body.tables.length; table++) {
      for (int i = 0; i < body.tables[table].targets().length; i++) {
        out.unsigned(body.caseCount(table, i));
      }
    }
    for (int pc = 0; pc < body.instructions.length; pc++) {
      int opcode = Body.opcode(body.instructions[pc]);
      if (Body.isBranch(opcode)) {
        out.unsigned(body.branchCount(pc, false)).unsigned(body.branchCount(pc, true));
      } else if (opcode == Opcodes.INVOKEVIRTUAL && body.hasManyReceivers(pc)) {
        out.unsigned(MANY.size());
        MANY.forEach(type -> out.unsigned(names.of(type)));
      } else if (opcode == Opcodes.INVOKEVIRTUAL) {
        GuestModule[] receivers = body.receiversAt(pc);
        out.unsigned(receivers.length);
        for (GuestModule type : receivers) {
          out.unsigned(names.of(type.name));
        }
      }
    }
    return out.toByteArray();
  }

  /** Skips a receiver that is a plugin, since only the guest may load one. */
  static void read(ByteReader in, Routine routine, String[] names) {
    Body body = routine.body();
    Modules modules = routine.module.modules;
    for (int table = 0; table < body.tables.length; table++) {
      for (int i = 0; i < body.tables[table].targets().length; i++) {
        body.setCaseCount(table, i, (char) in.unsigned());
      }
    }
    for (int pc = 0; pc < body.instructions.length; pc++) {
      int opcode = Body.opcode(body.instructions[pc]);
      if (Body.isBranch(opcode)) {
        body.setBranchCounts(pc, (char) in.unsigned(), (char) in.unsigned());
      } else if (opcode == Opcodes.INVOKEVIRTUAL) {
        for (int left = in.count(); left > 0; left--) {
          GuestModule type = modules.peek(names[in.below(names.length)]);
          if (type != null) {
            body.countReceiver(pc, type);
          }
        }
      }
    }
  }
}
