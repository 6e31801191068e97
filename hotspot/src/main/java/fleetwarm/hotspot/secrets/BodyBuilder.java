package fleetwarm.hotspot.secrets;

import fleetwarm.claims.ByIdentity;
import fleetwarm.hotspot.secrets.Blocks.Block;
import fleetwarm.hotspot.secrets.Op.Form;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * Walks the blocks of a method once. Where paths meet with different values, it adds a choice that
 * is controlled by the branches on those paths. Whether an exception is thrown counts as private.
 */
final class BodyBuilder {
  private final MethodNode method;
  private final Body body = new Body();
  private final Translator translator = new Translator(body);

  // By the order of blocks.
  private final List<Frame<Slot>> atEnd = new ArrayList<>();
  private final List<Op> controls = new ArrayList<>();
  private final List<Op> conditions = new ArrayList<>();

  private final List<Choice> choices = new ArrayList<>();

  /** Its inputs are added last, when the loops' ends are known. Stack places follow the locals. */
  private record Choice(Op op, Block block, int place) {}

  BodyBuilder(MethodNode method) {
    this.method = method;
  }

  @Nullable Body build() throws AnalyzerException {
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction.getOpcode() == Opcodes.JSR) {
        return null;
      }
    }
    Blocks blocks = new Blocks(method);
    for (Block block : blocks.inOrder) {
      boolean isEntry = block.order == 0;
      Frame<Slot> frame = isEntry ? parameters() : null;
      Op control = controlOf(block);
      frame = frame != null ? frame : merge(block, blocks.localsWrittenInLoop(block));
      translator.enter(control, !block.handlers.isEmpty());
      for (int i = block.start; i < block.end; i++) {
        if (blocks.code[i].getOpcode() >= 0) {
          frame.execute(blocks.code[i], translator);
        }
      }
      atEnd.add(frame);
      controls.add(control);
      conditions.add(block.successors.size() > 1 ? translator.condition() : body.primitive);
    }
    for (Block block : blocks.inOrder) {
      if (controls.get(block.order).form == Form.DEPENDENT) {
        dependOn(controls.get(block.order), block.deciders);
      }
    }
    for (Choice choice : choices) {
      complete(choice);
    }
    return blocks.inOrder.isEmpty() ? null : body;
  }

  private Op controlOf(Block block) {
    if (!block.handlers.isEmpty()) {
      return body.unknown;
    }
    if (block.deciders.isEmpty()) {
      return body.entry;
    }
    Op control = body.add(Form.DEPENDENT, null);
    control.addInput(body.entry);
    return control;
  }

  private void dependOn(Op op, List<Block> branches) {
    for (Block branch : branches) {
      if (branch.order >= 0) {
        op.addInput(controls.get(branch.order));
        op.addInput(conditions.get(branch.order));
      }
    }
  }

  private Frame<Slot> parameters() {
    Frame<Slot> frame = new Frame<>(method.maxLocals, method.maxStack);
    for (int i = 0; i < method.maxLocals; i++) {
      frame.setLocal(i, translator.empty);
    }
    int local = 0;
    if ((method.access & Opcodes.ACC_STATIC) == 0) {
      frame.setLocal(local++, new Slot(body.add(Form.INPUT, null), 1));
    }
    for (Type type : Type.getArgumentTypes(method.desc)) {
      frame.setLocal(local, new Slot(body.add(Form.INPUT, null), type.getSize()));
      local += type.getSize();
    }
    return frame;
  }

  private Frame<Slot> merge(Block block, @Nullable BitSet writtenInLoop) {
    List<Frame<Slot>> arriving = new ArrayList<>();
    for (Block before : block.predecessors) {
      if (before.order >= 0 && before.order < block.order) {
        arriving.add(arrivingFrom(before, block));
      }
    }
    Frame<Slot> frame = new Frame<>(arriving.getFirst());
    if (arriving.size() == 1 && writtenInLoop == null) {
      return frame;
    }
    Op control = null;
    for (int place = 0; place < frame.getLocals() + frame.getStackSize(); place++) {
      Slot slot = at(frame, place);
      boolean differs =
          writtenInLoop != null && (place >= frame.getLocals() || writtenInLoop.get(place));
      boolean isUsable = true;
      for (Frame<Slot> other : arriving) {
        differs |= at(other, place) != slot;
        isUsable &= at(other, place) != translator.empty;
      }
      if (!isUsable) {
        slot = translator.empty;
      } else if (differs) {
        control = control != null ? control : body.add(Form.DEPENDENT, null);
        slot = new Slot(body.add(Form.CHOICE, null), slot.getSize());
        slot.op.control = control;
        choices.add(new Choice(slot.op, block, place));
      }
      if (place < frame.getLocals()) {
        frame.setLocal(place, slot);
      } else {
        frame.setStack(place - frame.getLocals(), slot);
      }
    }
    return frame;
  }

  private Frame<Slot> arrivingFrom(Block before, Block block) {
    Frame<Slot> frame = atEnd.get(before.order);
    if (ByIdentity.contains(before.handlers, block)) {
      frame = new Frame<>(frame);
      frame.clearStack();
      frame.push(new Slot(body.unknown, 1));
    }
    return frame;
  }

  private void complete(Choice choice) {
    for (Block before : choice.block.predecessors) {
      if (before.order >= 0) {
        choice.op.addInput(at(arrivingFrom(before, choice.block), choice.place).op);
      }
    }
    Op control = choice.op.control;
    if (control != null && control.inputs.length == 0) {
      dependOn(control, choice.block.predecessors);
    }
  }

  private static Slot at(Frame<Slot> frame, int place) {
    return place < frame.getLocals()
        ? frame.getLocal(place)
        : frame.getStack(place - frame.getLocals());
  }
}
