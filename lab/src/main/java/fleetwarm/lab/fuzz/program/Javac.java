package fleetwarm.lab.fuzz.program;

import fleetwarm.lab.support.LabException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.tools.FileObject;
import javax.tools.ForwardingJavaFileManager;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileManager;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.StandardJavaFileManager;
import javax.tools.StandardLocation;
import javax.tools.ToolProvider;

/** Runs javac from memory to memory. */
final class Javac {
  /**
   * Not {@code --release}, and only one module: opening the others takes most of a small compile.
   */
  private static final List<String> OPTIONS =
      List.of(
          "-source",
          "17",
          "-target",
          "17",
          "--limit-modules",
          "java.base",
          "-proc:none",
          "-nowarn");

  private static final ThreadLocal<StandardJavaFileManager> FILES =
      ThreadLocal.withInitial(Javac::openFiles);

  private Javac() {}

  /** Returns the class files by internal name. */
  static Map<String, byte[]> compile(String source) {
    List<JavaFileObject> units = new ArrayList<>();
    for (String text : source.split("(?m)^(?=package )")) {
      units.add(unit(units.size(), text));
    }
    Map<String, byte[]> classes = new HashMap<>();
    JavaFileManager files =
        new ForwardingJavaFileManager<>(FILES.get()) {
          @Override
          public JavaFileObject getJavaFileForOutput(
              Location location, String name, JavaFileObject.Kind kind, FileObject sibling) {
            return output(name.replace('.', '/'), classes);
          }
        };
    StringWriter messages = new StringWriter();
    if (!compiler().getTask(messages, files, null, OPTIONS, null, units).call()) {
      throw new LabException("the program does not compile:\n" + messages);
    }
    return classes;
  }

  private static JavaFileObject unit(int number, String text) {
    return new SimpleJavaFileObject(
        URI.create("memory:/Unit" + number + ".java"), JavaFileObject.Kind.SOURCE) {
      @Override
      public CharSequence getCharContent(boolean ignoreEncodingErrors) {
        return text;
      }

      /** Lets a file hold many public classes. */
      @Override
      public boolean isNameCompatible(String name, Kind kind) {
        return !name.endsWith("-info");
      }
    };
  }

  private static JavaFileObject output(String name, Map<String, byte[]> classes) {
    return new SimpleJavaFileObject(URI.create("memory:/" + name), JavaFileObject.Kind.CLASS) {
      @Override
      public OutputStream openOutputStream() {
        return new ByteArrayOutputStream() {
          @Override
          public void close() {
            classes.put(name, toByteArray());
          }
        };
      }
    };
  }

  private static StandardJavaFileManager openFiles() {
    StandardJavaFileManager files = compiler().getStandardFileManager(null, null, null);
    try {
      files.setLocation(StandardLocation.CLASS_PATH, List.of());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return files;
  }

  private static JavaCompiler compiler() {
    JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
    if (compiler == null) {
      throw new LabException("this Java has no compiler. Set JAVA_HOME to a JDK.");
    }
    return compiler;
  }
}
