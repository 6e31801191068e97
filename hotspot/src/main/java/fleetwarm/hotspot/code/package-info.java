/** The form in which one of C2's compiled methods travels. All of it is immutable. */
package fleetwarm.hotspot.code;
