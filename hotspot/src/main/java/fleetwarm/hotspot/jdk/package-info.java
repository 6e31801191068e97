/**
 * The description of the JDK that the agent is compiled for. Each JDK has its own, in {@code
 * src/main/jdkNN}. Its lines are constants, which the compiler puts where they are used. So they
 * cost a start nothing, and a description that lacks a line does not compile.
 */
package fleetwarm.hotspot.jdk;
