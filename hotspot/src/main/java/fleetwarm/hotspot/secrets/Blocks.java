package fleetwarm.hotspot.secrets;

import fleetwarm.claims.ByIdentity;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * The basic blocks of a method, and which branches decide whether each is reached.
 *
 * <p>Only blocks from which the method can return are kept. The initializer is known to have ended
 * normally, and no call is followed whose exceptions could be caught, so the others never ran. That
 * removes argument checks, and the handlers that only throw again.
 */
final class Blocks {
  static final class Block {
    final int start;
    int end;
    final List<Block> successors = new ArrayList<>(2);
    final List<Block> predecessors = new ArrayList<>(2);

    /** Those of its successors that an exception leads to. */
    final List<Block> handlers = new ArrayList<>(0);

    /** The blocks whose last instruction decides whether this one is reached. */
    final List<Block> deciders = new ArrayList<>(1);

    /** Its place in {@link Blocks#inOrder}. */
    int order = -1;

    private int rank = -1;
    private @Nullable Block postDominator;

    Block(int start) {
      this.start = start;
      end = start;
    }
  }

  final AbstractInsnNode[] code;

  /** Each comes after its predecessors, except along loops. The first and the last are empty. */
  final List<Block> inOrder;

  private final MethodNode method;
  private final Block[] startingAt;
  private final Block entry = new Block(0);
  private final Block exit = new Block(0);

  Blocks(MethodNode method) {
    this.method = method;
    code = method.instructions.toArray();
    startingAt = new Block[code.length + 1];
    link(split());
    List<Block> returning = reversePostorder(exit, false);
    for (int i = 0; i < returning.size(); i++) {
      returning.get(i).rank = i;
    }
    for (Block block : returning) {
      dropUnranked(block.successors);
      dropUnranked(block.handlers);
    }
    inOrder = entry.rank < 0 ? List.of() : reversePostorder(entry, true);
    for (int i = 0; i < inOrder.size(); i++) {
      inOrder.get(i).order = i;
    }
    findPostDominators(returning);
    findDeciders();
  }

  private static void dropUnranked(List<Block> blocks) {
    for (int i = blocks.size() - 1; i >= 0; i--) {
      if (blocks.get(i).rank < 0) {
        blocks.remove(i);
      }
    }
  }

  /**
   * Within a try, each store to a local begins a block. So the locals at a block's end are those at
   * each of its instructions that can throw.
   */
  private List<Block> split() {
    BitSet tried = new BitSet();
    for (TryCatchBlockNode range : method.tryCatchBlocks) {
      tried.set(indexOf(range.start), Math.max(indexOf(range.start), indexOf(range.end)));
    }
    List<Block> blocks = new ArrayList<>();
    for (int i = 0; i < code.length; i++) {
      if (i == 0
          || code[i] instanceof LabelNode
          || code[i - 1] instanceof JumpInsnNode
          || !goesOn(code[i - 1])
          || (tried.get(i) && localWrittenBy(code[i]) >= 0)) {
        startingAt[i] = new Block(i);
        blocks.add(startingAt[i]);
      }
      blocks.getLast().end = i + 1;
    }
    return blocks;
  }

  private void link(List<Block> blocks) {
    link(entry, startingAt[0]);
    for (Block block : blocks) {
      AbstractInsnNode last = code[block.end - 1];
      for (LabelNode target : targetsOf(last)) {
        link(block, startingAt[indexOf(target)]);
      }
      if (last.getOpcode() >= Opcodes.IRETURN && last.getOpcode() <= Opcodes.RETURN) {
        link(block, exit);
      } else if (goesOn(last) && block.end < code.length) {
        link(block, startingAt[block.end]);
      }
      for (TryCatchBlockNode range : method.tryCatchBlocks) {
        if (indexOf(range.start) <= block.start && block.start < indexOf(range.end)) {
          link(block, startingAt[indexOf(range.handler)]);
          block.handlers.add(startingAt[indexOf(range.handler)]);
        }
      }
    }
  }

  private static void link(Block from, Block to) {
    if (!ByIdentity.contains(from.successors, to)) {
      from.successors.add(to);
      to.predecessors.add(from);
    }
  }

  private int indexOf(LabelNode label) {
    return method.instructions.indexOf(label);
  }

  private static boolean goesOn(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    return (opcode < Opcodes.GOTO || opcode > Opcodes.RETURN) && opcode != Opcodes.ATHROW;
  }

  private static List<LabelNode> targetsOf(AbstractInsnNode instruction) {
    List<LabelNode> targets = new ArrayList<>();
    if (instruction instanceof JumpInsnNode jump) {
      targets.add(jump.label);
    } else if (instruction instanceof TableSwitchInsnNode table) {
      targets.addAll(table.labels);
      targets.add(table.dflt);
    } else if (instruction instanceof LookupSwitchInsnNode lookup) {
      targets.addAll(lookup.labels);
      targets.add(lookup.dflt);
    }
    return targets;
  }

  private static int localWrittenBy(AbstractInsnNode instruction) {
    if (instruction instanceof VarInsnNode access && access.getOpcode() >= Opcodes.ISTORE) {
      return access.var;
    }
    return instruction instanceof IincInsnNode increment ? increment.var : -1;
  }

  private List<Block> reversePostorder(Block root, boolean forward) {
    List<Block> finished = new ArrayList<>();
    // For each block: 0 if it is not yet seen, and else 1 more than the edges that were followed.
    int[] progress = new int[code.length + 2];
    List<Block> path = new ArrayList<>();
    path.add(root);
    progress[slotOf(root)] = 1;
    while (!path.isEmpty()) {
      Block block = path.getLast();
      List<Block> edges = forward ? block.successors : block.predecessors;
      int followed = progress[slotOf(block)]++ - 1;
      if (followed == edges.size()) {
        finished.add(path.removeLast());
      } else if (progress[slotOf(edges.get(followed))] == 0) {
        progress[slotOf(edges.get(followed))] = 1;
        path.add(edges.get(followed));
      }
    }
    return new ArrayList<>(finished.reversed());
  }

  private int slotOf(Block block) {
    return block == entry ? code.length : block == exit ? code.length + 1 : block.start;
  }

  private void findPostDominators(List<Block> returning) {
    exit.postDominator = exit;
    for (boolean changed = true; changed; ) {
      changed = false;
      for (Block block : returning) {
        Block common = null;
        for (Block next : block.successors) {
          if (next.postDominator != null) {
            common = common == null ? next : meet(common, next);
          }
        }
        if (common != null && common != block.postDominator) {
          block.postDominator = common;
          changed = true;
        }
      }
    }
  }

  private static Block meet(Block one, Block other) {
    Block a = one;
    Block b = other;
    while (a != b) {
      if (a.rank > b.rank) {
        a = after(a);
      } else {
        b = after(b);
      }
    }
    return a;
  }

  private static Block after(Block block) {
    return Objects.requireNonNull(block.postDominator);
  }

  private void findDeciders() {
    for (Block branch : inOrder) {
      for (Block next : branch.successors) {
        for (Block block = next; block != branch.postDominator; block = after(block)) {
          if (!ByIdentity.contains(block.deciders, branch)) {
            block.deciders.add(branch);
          }
        }
      }
    }
  }

  /**
   * The locals that may be written before control is back at this block. Null if it heads no loop.
   */
  @Nullable BitSet localsWrittenInLoop(Block head) {
    ArrayDeque<Block> open = new ArrayDeque<>(0);
    for (Block before : head.predecessors) {
      if (before.order >= head.order) {
        open.add(before);
      }
    }
    if (open.isEmpty()) {
      return null;
    }
    BitSet written = new BitSet();
    BitSet seen = new BitSet();
    for (Block block = open.poll(); block != null; block = open.poll()) {
      if (block.order >= 0 && !seen.get(block.order)) {
        seen.set(block.order);
        for (int i = block.start; i < block.end; i++) {
          if (localWrittenBy(code[i]) >= 0) {
            written.set(localWrittenBy(code[i]));
          }
        }
        if (block != head) {
          open.addAll(block.predecessors);
        }
      }
    }
    return written;
  }
}
