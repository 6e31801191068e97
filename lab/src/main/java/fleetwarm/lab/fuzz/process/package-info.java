/**
 * Runs a history on the real runtime, optimizer and tiering inside this JVM, under stress and under
 * audit. A process belongs to one thread, which needs a guest's stack.
 */
package fleetwarm.lab.fuzz.process;
