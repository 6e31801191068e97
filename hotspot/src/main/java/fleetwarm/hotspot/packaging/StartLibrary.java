package fleetwarm.hotspot.packaging;

import static java.nio.charset.StandardCharsets.US_ASCII;

import fleetwarm.hotspot.machine.Marked;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.ToolInterface;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Writes {@code start.so}, which starts the agent with no module {@code java.instrument} and with
 * no jar on any path. It holds the agent's two classes, and defines them in the boot loader.
 */
public final class StartLibrary {
  // Places in the table of JNI's functions.
  private static final int DEFINE_CLASS = 5;
  private static final int EXCEPTION_OCCURRED = 15;
  private static final int EXCEPTION_DESCRIBE = 16;
  private static final int NEW_GLOBAL_REFERENCE = 21;
  private static final int GET_STATIC_METHOD = 113;
  private static final int CALL_STATIC_OBJECT = 114;
  private static final int CALL_STATIC_VOID = 141;
  private static final int NEW_STRING = 167;
  private static final int GET_MODULE = 233;

  // And in that of JVMTI's.
  private static final int SET_EVENT_MODE = 1;
  private static final int SET_CALLBACKS = 121;
  private static final Word VM_INIT = Word.of(50);
  private static final Word VM_START = Word.of(57);

  /** The callbacks stand in the order of their events, from the first of these to the second. */
  private static final int CALLBACK_BYTES = 8 * Long.BYTES;

  private static final String LOAD = "load" + Marked.MARK;
  private static final String GIVES_CLASS = "()Ljava/lang/Class;";
  private static final String RUN = "start" + Marked.MARK;
  private static final String RUN_TYPE = "(Ljava/lang/Class;Ljava/lang/String;)V";
  private static final String PROCEED = "proceed" + Marked.MARK;
  private static final String FINISH = "finish" + Marked.MARK;
  private static final String FINISH_TYPE = "()V";
  private static final String PACKAGE = "jdk.internal.module";
  private static final String MODULES = "modules" + Marked.MARK;
  private static final String EXPORT = "addExports";
  private static final String EXPORT_TYPE =
      "(Ljava/lang/Module;Ljava/lang/String;Ljava/lang/Module;)V";

  private record ClassFile(int place, int length) {}

  private final SharedObject library = new SharedObject();
  private final int javaVm = library.variable(1);
  private final int options = library.variable(1);
  private final int agentClass = library.variable(1);
  private final Map<String, Integer> texts = new HashMap<>();

  private StartLibrary() {
    for (String text :
        List.of(
            LOAD,
            GIVES_CLASS,
            RUN,
            RUN_TYPE,
            PROCEED,
            FINISH,
            FINISH_TYPE,
            PACKAGE,
            MODULES,
            EXPORT,
            EXPORT_TYPE)) {
      texts.put(text, library.addBytes((text + "\0").getBytes(US_ASCII)));
    }
  }

  /** Takes the folder of the agent's classes, and the file's path. */
  public static void main(String[] args) throws IOException {
    StartLibrary start = new StartLibrary();
    SharedObject library = start.library;
    ClassFile loader = start.addClass(args[0], "EngineLoader");
    ClassFile agent = start.addClass(args[0], "Agent");
    int last = library.addHidden(start.finishStart());
    int second = library.addHidden(start.proceed(last));
    int first = library.addHidden(start.startAgent(loader, agent));
    library.add("Agent_OnLoad", start.onLoad(first, second));
    Files.write(Path.of(args[1]), library.finish("fleetwarm-start.so"));
  }

  private ClassFile addClass(String folder, String name) throws IOException {
    byte[] bytes = Files.readAllBytes(Path.of(folder, "fleetwarm/hotspot/agent", name + ".class"));
    return new ClassFile(library.addBytes(bytes), bytes.length);
  }

  private Procedure onLoad(int atStart, int whenUp) {
    Procedure p = new Procedure();
    library.store(p, javaVm, p.argument(0));
    library.store(p, options, p.argument(1));
    listen(p, library.address(p, atStart), whenUp);
    p.give(Word.ZERO);
    return p;
  }

  /** Has the JVM call one function, unless it is 0, once it runs Java, and one once it is up. */
  private void listen(Procedure p, Word atStart, int whenUp) {
    Label done = p.label();
    Word tool = ToolInterface.open(p, library.load(p, javaVm), done);
    Word callbacks = p.buffer(CALLBACK_BYTES);
    library.call(p, "memset", callbacks, Word.ZERO, Word.of(CALLBACK_BYTES));
    p.store(callbacks, 0, library.address(p, whenUp));
    p.store(callbacks, CALLBACK_BYTES - Long.BYTES, atStart);
    ToolInterface.call(p, tool, SET_CALLBACKS, callbacks, Word.of(CALLBACK_BYTES));
    ToolInterface.call(p, tool, SET_EVENT_MODE, Word.ONE, VM_INIT, Word.ZERO);
    ToolInterface.call(p, tool, SET_EVENT_MODE, Word.ONE, VM_START, Word.ZERO);
    p.mark(done);
  }

  private Procedure startAgent(ClassFile loader, ClassFile agentFile) {
    Calls java = new Calls();
    java.define(loader);
    Word agent = java.define(agentFile);
    Word start = java.get(CALL_STATIC_OBJECT, agent, java.method(agent, LOAD, GIVES_CLASS));
    Word modules = java.get(CALL_STATIC_OBJECT, agent, java.method(agent, MODULES, GIVES_CLASS));
    java.call(
        CALL_STATIC_VOID,
        modules,
        java.method(modules, EXPORT, EXPORT_TYPE),
        java.get(GET_MODULE, modules),
        java.get(NEW_STRING, java.text(PACKAGE)),
        java.get(GET_MODULE, start));
    library.store(java.p, agentClass, java.get(NEW_GLOBAL_REFERENCE, agent));
    Word words = java.call(NEW_STRING, library.load(java.p, options));
    java.call(CALL_STATIC_VOID, agent, java.method(agent, RUN, RUN_TYPE), start, words);
    return java.finish();
  }

  private Procedure proceed(int finish) {
    Calls java = new Calls();
    Word agent = java.startedAgent();
    // The JVM tells its listeners in the order in which they came, so this one follows all agents.
    // It comes before our threads do, as Jdk.isWatched takes two environments to be ours.
    listen(java.p, Word.ZERO, finish);
    java.call(CALL_STATIC_VOID, agent, java.method(agent, PROCEED, FINISH_TYPE));
    return java.finish();
  }

  private Procedure finishStart() {
    Calls java = new Calls();
    Word agent = java.startedAgent();
    java.call(CALL_STATIC_VOID, agent, java.method(agent, FINISH, FINISH_TYPE));
    return java.finish();
  }

  /** The calls of JNI in one callback. An exception ends them, and is printed and dropped. */
  private final class Calls {
    final Procedure p = new Procedure();
    private final Label done = p.label();

    Word call(int function, Word... values) {
      Word result = ToolInterface.call(p, p.argument(1), function, values);
      p.jumpUnlessZero(ToolInterface.call(p, p.argument(1), EXCEPTION_OCCURRED), done);
      return result;
    }

    /** A null ends them too. */
    Word get(int function, Word... values) {
      Word result = call(function, values);
      p.jumpIfZero(result, done);
      return result;
    }

    Word startedAgent() {
      Word agent = library.load(p, agentClass);
      p.jumpIfZero(agent, done);
      return agent;
    }

    Word define(ClassFile file) {
      Word bytes = library.address(p, file.place());
      return get(DEFINE_CLASS, Word.ZERO, Word.ZERO, bytes, Word.of(file.length()));
    }

    Word method(Word holder, String name, String type) {
      return get(GET_STATIC_METHOD, holder, text(name), text(type));
    }

    Word text(String text) {
      return library.address(p, Objects.requireNonNull(texts.get(text)));
    }

    Procedure finish() {
      p.mark(done);
      ToolInterface.call(p, p.argument(1), EXCEPTION_DESCRIBE);
      p.give(Word.ZERO);
      return p;
    }
  }
}
