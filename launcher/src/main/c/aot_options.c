#include "aot_options.h"

#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "files.h"
#include "processes.h"

bool is_about_layout(const char *option) {
  return MATCHES(option, "-Xm[sx]*", "-m[sx][0-9]*", "-XX:MaxHeapSize=*", "-XX:MinHeapSize=*",
                 "-XX:InitialHeapSize=*", "-XX:MaxRAM*", "-XX:MinRAM*", "-XX:InitialRAM*",
                 "-XX:[+-]Use*GC", "-XX:[+-]UseCompressedOops", "-XX:[+-]UseCompactObjectHeaders",
                 "-XX:ObjectAlignmentInBytes=*", "-XX:[+-]CompactStrings", "-XX:[+-]AggressiveHeap",
                 "-XX:G1HeapRegionSize=*", "-XX:ErgoHeapSizeLimit=*");
}

List about_layout(List options) {
  List some = {0};
  for (size_t i = 0; i < options.count; i++) {
    if (is_about_layout(options.items[i])) ADD(&some, options.items[i]);
  }
  return some;
}

Layout find_layout(const char *java, List options) {
  List command = {0}, flags = {0};
  ADD(&command, java, "-XX:+UnlockExperimentalVMOptions", "-XX:+UnlockDiagnosticVMOptions",
      "-XX:+IgnoreUnrecognizedVMOptions");
  add_all(&command, about_layout(options).items);
  ADD(&command, "-XX:+PrintFlagsFinal", "-version");
  Answer told = ask_java(command.items, ERRORS_IN_OUTPUT);
  List lines = split(told.succeeded ? told.output : "", '\n');
  for (size_t i = 0; i < lines.count; i++) {
    char name[64], value[64];
    if (sscanf(lines.items[i], "%*s %63s = %63s", name, value) != 2) continue;
    if (equal(name, "ObjectAlignmentInBytes")) ADD(&flags, format("-XX:%s=%s", name, value));
    if (MATCHES(name, "UseCompressedOops", "UseCompactObjectHeaders", "CompactStrings")) {
      ADD(&flags, format("-XX:%c%s", equal(value, "true") ? '+' : '-', name));
    }
  }
  return (Layout){flags, told.output};
}

// Whether a flag is known to have no say in how a class is found, parsed or laid out, and the JVM
// takes a cache whatever its value.
static bool is_harmless_flag(const char *name) {
  bool tunes_memory = MATCHES(
      name, "G1*", "Z[A-Z]*", "*GCThreads", "GC*", "MaxGCPauseMillis", "*ExplicitGC*",
      "UseGCOverheadLimit", "*NewSize", "NewRatio", "*SurvivorRatio", "*TenuringThreshold",
      "M??HeapFreeRatio", "SoftMaxHeapSize", "SoftRefLRUPolicyMSPerMB", "ParallelRefProcEnabled",
      "*AdaptiveSizePolicy*", "*TLAB*", "*StringDeduplication*", "AlwaysPreTouch*", "*LargePage*",
      "UseTransparentHugePages", "UseNUMA", "*MetaspaceSize", "CompressedClassSpaceSize",
      "MaxDirectMemorySize", "*ThreadStackSize", "TrimNativeHeapInterval");
  bool tunes_compilers =
      MATCHES(name, "Tier*", "CICompilerCount", "CompileCommand*", "CompileThreshold*",
              "BackgroundCompilation", "*CodeCache*", "*CodeHeapSize", "*InlineLevel",
              "*InlineSize", "InlineSmallCode", "UseAVX", "OmitStackTraceInFastThrow");
  bool reports = MATCHES(name, "Print*", "Log*", "*OnOutOfMemoryError", "HeapDump*", "ErrorFile*",
                         "OnError", "CreateCoredumpOnCrash", "DisplayVMOutput*",
                         "NativeMemoryTracking", "UsePerfData", "PerfDisableSharedMem",
                         "*FlightRecord*", "DebugNonSafepoints", "PreserveFramePointer",
                         "ShowCodeDetailsInExceptionMessages", "MaxJavaStackTraceDepth");
  // What the last two hold is noted by itself.
  return tunes_memory || tunes_compilers || reports ||
         MATCHES(name, "Unlock*VMOptions", "ActiveProcessorCount", "UseContainerSupport",
                 "DisableAttachMechanism", "EnableDynamicAgentLoading", "Flags", "VMOptionsFile");
}

static bool is_harmless(const char *option) {
  if (MATCHES(option, "-XX:*")) {
    const char *flag = after(option, ':');
    return is_about_layout(option) || is_harmless_flag(before(flag + strspn(flag, "+-"), '='));
  } else if (MATCHES(option, "-Djava.*", "-Djdk.*", "-Dsun.*", "-Djarmode*")) {
    return MATCHES(option, "-Djava.awt.*", "-Djava.io.*", "-Djava.library.*", "-Djava.net.*",
                   "-Djava.security.egd=*", "-Djava.util.logging.*");
  }
  return is_about_layout(option) ||
         MATCHES(option, "-D*", "-Xmn*", "-Xss*", "-ss[0-9]*", "-Xlog*", "-verbose*", "-server",
                 "--class-path=*", "--module-path=*");
}

// An extension of OpenTelemetry's agent may do anything. Retransformers has the same settings.
static void note_setting_of_agent(JvmOptions *jvm, const char *setting) {
  if (MATCHES(setting, "-Dotel.javaagent.*extensions=*", "-Dotel.javaagent.*initializer.jar=*",
              "-Dotel.javaagent.configuration-file=*", "OTEL_JAVAAGENT_*EXTENSIONS=*",
              "OTEL_JAVAAGENT_*INITIALIZER_JAR=*", "OTEL_JAVAAGENT_CONFIGURATION_FILE=*")) {
    jvm->unfit_option = before(setting, '=');
  }
}

// An output has the decorators of the last option that names it, which may be one of ours.
static void note_log(JvmOptions *jvm, const char *option) {
  const char *rest = after(after(option, ':'), ':'), *output = before(rest, ':');
  const char *decorators = before(after(rest, ':'), ':');
  if (MATCHES(output, "", "stdout", "#0")) jvm->output_decorators = decorators;
  const char *tags = before(after(option, ':'), ':');
  jvm->may_log_archives |=
      MATCHES(tags, "", "all*", "*,all*") && !MATCHES(tags, "all=off", "*,aot[*]=off,cds[*]=off");
}

void note_for_aot(JvmOptions *jvm, const char *option, const char *value) {
  if (MATCHES(option, "-Xlog", "-Xlog:*") && !MATCHES(option, "-Xlog:async*"))
    note_log(jvm, option);
  if (is_about_layout(option)) ADD(&jvm->layout_options, option);
  jvm->changes_modules |= MATCHES(option, "--add-*", "--*-native-access=*", "--module*", "-m",
                                  "-javaagent:*", "-Dcom.sun.management*", "-XX:*FlightRecord*",
                                  "-XX:+*JVMCI*", "-Djdk.module.*", "--show-module-resolution");
  note_setting_of_agent(jvm, option);
  // A cache is made only beside an agent that AotSources knows, and fits only that very jar.
  if (MATCHES(option, "-javaagent:*")) {
    List arguments = split(value, ';');
    for (size_t i = 0; i < arguments.count; i++) {
      note_setting_of_agent(jvm, format("-D%s", arguments.items[i]));
    }
    for (char **entry = environ; *entry; entry++) note_setting_of_agent(jvm, *entry);
    option = before(option, '=');
    ADD(&jvm->agents, after(option, ':'));
  }
  if (MATCHES(option, "-agentlib:*", "-agentpath:*", "-Xrun*", "-Xshare:*", "-Xbootclasspath*",
              "--patch-module=*", "--upgrade-module-path=*", "--limit-modules=*", "--source=*",
              "-Djava.system.class.loader=*", "-XX:Shared*File=*", "-XX:*AOT*=*", "-XX:[+-]AOT*") ||
      MATCHES(option, "-Djava.nio.file.spi.DefaultFileSystemProvider=*") ||
      (MATCHES(option, "-Duser.dir=*") && !is_same_file(value, "."))) {
    jvm->unfit_option = before(before(option, '='), '/');
  } else if (!is_harmless(option)) {
    ADD(&jvm->class_options, option);
  }
}

bool would_log_aot_errors(const JvmOptions *jvm) {
  bool lacks_objects = jvm->changes_modules || strstr(join(jvm->layout_options, " "), "+UseZGC");
  return jvm->may_log_archives && lacks_objects;
}
