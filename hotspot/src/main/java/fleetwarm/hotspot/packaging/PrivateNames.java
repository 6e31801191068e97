package fleetwarm.hotspot.packaging;

import fleetwarm.hotspot.jdk.Description;
import fleetwarm.hotspot.machine.Marked;
import java.io.IOException;
import java.lang.reflect.Member;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import javax.lang.model.SourceVersion;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Rewrites the agent's classes so that they hold no word that a service's method can have for a
 * name. HotSpot keeps one copy of each word in all class files, and reflection lists methods in the
 * order of those copies' addresses. So a word that we brought first would change that order.
 */
public final class PrivateNames extends Remapper {
  private final Set<String> ownClasses = new HashSet<>();

  /** What the JDK calls by name, and what our classes inherit from its. */
  private final Set<String> jdkNames =
      new HashSet<>(List.of("<init>", "<clinit>", "main", "premain", "values"));

  private PrivateNames() {
    super(Opcodes.ASM9);
  }

  /** Takes a folder of classes, and rewrites them in place. */
  public static void main(String[] args) throws IOException, ClassNotFoundException {
    PrivateNames names = new PrivateNames();
    Map<Path, ClassReader> classes = new LinkedHashMap<>();
    try (Stream<Path> files = Files.walk(Path.of(args[0]))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".class")).toList()) {
        ClassReader reader = new ClassReader(Files.readAllBytes(file));
        classes.put(file, reader);
        names.ownClasses.add(reader.getClassName());
      }
    }
    for (ClassReader reader : classes.values()) {
      names.inheritFrom(reader.getSuperName());
      for (String implemented : reader.getInterfaces()) {
        names.inheritFrom(implemented);
      }
    }
    for (Map.Entry<Path, ClassReader> file : classes.entrySet()) {
      Files.write(file.getKey(), names.rewrite(file.getValue()));
    }
  }

  private void inheritFrom(String name) throws ClassNotFoundException {
    if (name.startsWith("java/") || name.startsWith("jdk/internal/jimage/")) {
      inheritFrom(Class.forName(name.replace('/', '.')));
    }
  }

  private void inheritFrom(@Nullable Class<?> type) {
    if (type != null) {
      Stream.<Member>concat(
              Stream.of(type.getDeclaredMethods()), Stream.of(type.getDeclaredFields()))
          .filter(member -> (member.getModifiers() & (Modifier.PUBLIC | Modifier.PROTECTED)) != 0)
          .forEach(member -> jdkNames.add(member.getName()));
      inheritFrom(type.getSuperclass());
      Stream.of(type.getInterfaces()).forEach(this::inheritFrom);
    }
  }

  private byte[] rewrite(ClassReader reader) {
    ClassNode type = new ClassNode();
    reader.accept(new ClassRemapper(new ClassRemapper(type, this), new StandIns()), 0);
    if (Type.getInternalName(Description.class).equals(type.nestHostClass)) {
      // Conformance goes through these.
      for (FieldNode field : type.fields) {
        field.value = field.value instanceof String text ? text + Marked.MARK : field.value;
      }
    } else {
      // The compiler has put each constant where it is used.
      type.fields.removeIf(field -> field.value != null && Modifier.isStatic(field.access));
    }
    for (MethodNode method : type.methods) {
      method.parameters = null;
      method.localVariables = null;
      method.visitAttribute(new SyntheticMark());
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (instruction instanceof LdcInsnNode load
            && load.cst instanceof String text
            && SourceVersion.isIdentifier(text)
            && !SourceVersion.isKeyword(text)) {
          load.cst = text + Marked.MARK;
          method.instructions.insert(load, unmark(text.length()));
        } else if (instruction instanceof MethodInsnNode call) {
          StandIns.callAsClass(call);
          StandIns.spareNames(type.name, call, this);
        } else if (instruction instanceof InvokeDynamicInsnNode call
            && call.bsm.getOwner().equals("java/lang/runtime/ObjectMethods")
            && SourceVersion.isIdentifier((String) call.bsmArgs[1])) {
          call.bsmArgs[1] += ";"; // A record's list of one component means the same with this.
        }
      }
    }
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    type.accept(writer);
    return writer.toByteArray();
  }

  /** Cuts a string to a length, and interns it as a literal would be. */
  private static InsnList unmark(int length) {
    InsnList code = new InsnList();
    code.add(new InsnNode(Opcodes.ICONST_0));
    code.add(new LdcInsnNode(length));
    code.add(ofString("substring", "(II)"));
    code.add(ofString("intern", "()"));
    return code;
  }

  private static MethodInsnNode ofString(String name, String parameters) {
    return new MethodInsnNode(
        Opcodes.INVOKEVIRTUAL, "java/lang/String", name, parameters + "Ljava/lang/String;");
  }

  @Override
  public String mapMethodName(String owner, String name, String descriptor) {
    return ownClasses.contains(owner) && !jdkNames.contains(name) ? name + Marked.MARK : name;
  }

  @Override
  public String mapFieldName(String owner, String name, String descriptor) {
    return mapMethodName(owner, name, descriptor);
  }

  @Override
  public String mapRecordComponentName(String owner, String name, String descriptor) {
    return mapMethodName(owner, name, descriptor);
  }

  /** A lambda's instruction has the name of the method that it implements. */
  @Override
  public String mapInvokeDynamicMethodName(
      String name, String descriptor, Handle bootstrap, Object... arguments) {
    Type made = Type.getReturnType(descriptor);
    return made.getSort() == Type.OBJECT
        ? mapMethodName(made.getInternalName(), name, descriptor)
        : name;
  }
}
