package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;

/**
 * Has the JVM take none of the service's classes from its AOT cache while anybody transforms
 * classes, since {@code findLoadedClass} would load one where no transformer sees it. Nor does it
 * take a lambda's class once anybody has redefined a class, which may have been the JDK's maker of
 * lambdas. No option announces an agent that attaches later, so the JVM is asked each time.
 */
final class OtherAgents {
  private static final String TRANSFORMS = "_ZN11JvmtiExport33_should_post_class_file_load_hookE";
  private static final String REDEFINITIONS = "_ZN11JvmtiExport19_redefinition_countE";
  private static final String LOAD_CLASS =
      "_ZN22SystemDictionaryShared25find_or_load_shared_classEP6Symbol6HandleP10JavaThread";
  private static final String LOAD_LAMBDA =
      "_ZN26LambdaProxyClassDictionary30load_shared_lambda_proxy_class"
          + "EP13InstanceKlassP6SymbolS3_S3_P6MethodS3_P10JavaThread";

  private OtherAgents() {}

  /** Call it before main. */
  static void keepFromTheCache() {
    Detours detours = new Detours();
    long loadClass = Libjvm.symbol(LOAD_CLASS);
    detours.redirectIn(loadClass, unlessSet(TRANSFORMS, 1, loadClass), "JVM_FindLoadedClass");
    long loadLambda = Libjvm.symbol(LOAD_LAMBDA);
    long guarded = unlessSet(TRANSFORMS, 1, unlessSet(REDEFINITIONS, Long.BYTES, loadLambda));
    detours.redirectIn(loadLambda, guarded, "JVM_LookupLambdaProxyClassFromArchive");
  }

  /** A function that gives null while a static of the JVM's is not 0, and else is another. */
  private static long unlessSet(String variable, int bytes, long function) {
    Procedure p = new Procedure();
    Label none = p.label();
    p.jumpUnlessZero(p.load(Word.of(Libjvm.symbol(variable)), 0, bytes), none);
    p.passTo(function);
    p.mark(none);
    p.give(Word.ZERO);
    return p.finish();
  }
}
