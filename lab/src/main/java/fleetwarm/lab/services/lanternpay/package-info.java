/**
 * Grows Lanternpay, the payments service whose core is in {@code resources/guests/lanternpay}, by
 * policies and by the merchant programmes that consult them. Any thread may use it.
 */
package fleetwarm.lab.services.lanternpay;
