package fleetwarm.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** A second copy of the product and its tests, with patches that the product has no switch for. */
final class PatchedProduct extends ClassLoader {
  private final List<Patch> patches;
  private final List<Patch> unused;

  PatchedProduct(List<Patch> patches) {
    super(PatchedProduct.class.getClassLoader());
    this.patches = patches;
    this.unused = new ArrayList<>(patches);
  }

  /** Runs a test method on this copy, and returns what it threw, or null. */
  Throwable failureOf(Class<?> test, String methodName) throws ReflectiveOperationException {
    Class<?> copy = loadClass(test.getName());
    Constructor<?> constructor = copy.getDeclaredConstructor();
    Method method = copy.getDeclaredMethod(methodName);
    constructor.setAccessible(true);
    method.setAccessible(true);
    Throwable failure = null;
    try {
      method.invoke(constructor.newInstance());
    } catch (InvocationTargetException e) {
      failure = e.getCause();
    }
    assertThat(unused).as("patches that found no method").isEmpty();
    return failure;
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!name.startsWith("fleetwarm.")) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (in == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes = in.readAllBytes();
      for (Patch patch : patches) {
        bytes = patch.className().equals(name) ? apply(patch, bytes) : bytes;
      }
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private byte[] apply(Patch patch, byte[] bytes) {
    ClassNode node = new ClassNode();
    new ClassReader(bytes).accept(node, 0);
    for (MethodNode method : node.methods) {
      if (method.name.equals(patch.method())) {
        patch.edit().accept(method.instructions);
        unused.remove(patch);
      }
    }
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    node.accept(writer);
    return writer.toByteArray();
  }
}
