/**
 * All that an instance knows of the JDK's internals: HotSpot's metadata, read in place, and the
 * native methods of JVMCI. It fits JDK 25 on Linux x86-64. Any thread may use it.
 */
package fleetwarm.hotspot.vm;
