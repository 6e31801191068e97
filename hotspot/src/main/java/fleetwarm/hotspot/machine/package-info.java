/**
 * The way down from Java: raw memory, calls of C functions, the symbols and tables of {@code
 * libjvm.so}, and small procedures in x86 code. It knows nothing of classes or compiled methods.
 *
 * <p>Any thread may use it. It needs {@code jdk.internal.misc} and {@code jdk.internal.loader}.
 */
package fleetwarm.hotspot.machine;
