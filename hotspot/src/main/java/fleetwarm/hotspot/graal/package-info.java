/**
 * Compiles a method with Graal into code that fits any instance whose claims hold. Graal runs
 * beside the VM's own compilers, and learns about the process only through the classes here, each
 * of which answers and records the claim in one step. One compile belongs to one thread.
 */
package fleetwarm.hotspot.graal;
