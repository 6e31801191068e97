/** Looks for rare crashes and wrong answers in many starts, or in long ones. */
package fleetwarm.lab.soak;
