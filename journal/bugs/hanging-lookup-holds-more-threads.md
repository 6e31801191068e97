# A lookup that hangs holds more and more threads

**Found by** the checks: `FollowTest.start_nameLookupHangs_holdsOneThreadAndUsesTheOtherNode` failed in one full run of two.

**Showed as.** Two threads were in the lookup of one name.

**Cause.** Only an inquiry's links waited for a lookup that was under way. A follower's links are made anew when the members change, and each began its own.

**Fix.** A `Place` has one lookup at a time. Other links wait for its result until their call ends, and ask by themselves if it fails.

**Cost.** A link that shares a lookup sees its result up to 5 ms late, and shares the wait for a lost question.

**Test.** `FollowTest.submit_lookupOfAnEarlierLinkHangs_failsInTimeWithoutAnother`, which fails without the fix.
