/** Machine code in the form in which it travels: with symbols in place of addresses. Any thread. */
package fleetwarm.hotspot.code;
