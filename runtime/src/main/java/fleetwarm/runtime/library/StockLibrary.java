package fleetwarm.runtime.library;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import org.objectweb.asm.Type;

/** What the host's own library has, which tells a gap in ours from a class that has changed. */
final class StockLibrary {
  private StockLibrary() {}

  static boolean hasClass(String internalName) {
    return ClassLoader.getPlatformClassLoader().getResource(internalName + ".class") != null;
  }

  /** Tells whether a class has a field or method that its subclasses inherit. */
  static boolean hasMember(String className, String name, String descriptor) {
    Class<?> type;
    try {
      type = Class.forName(className, false, null);
    } catch (ClassNotFoundException e) {
      return false;
    }
    for (Method method : type.getDeclaredMethods()) {
      if (method.getName().equals(name) && Type.getMethodDescriptor(method).equals(descriptor)) {
        return !Modifier.isPrivate(method.getModifiers());
      }
    }
    for (Field field : type.getFields()) {
      if (field.getName().equals(name)) {
        return true;
      }
    }
    return false;
  }
}
