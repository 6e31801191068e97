/**
 * Optimized code as data: register instructions, symbolic references, and the interpreter frames to
 * rebuild on an exit. Nothing here refers to a process, and all of it is immutable, so any thread
 * may use it.
 */
package fleetwarm.runtime.code;
