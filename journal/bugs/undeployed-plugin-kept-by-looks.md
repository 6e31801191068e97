# Looks kept an undeployed plugin loaded

**Found by** a model tester, at e0f0cbc.

**Showed as.** Under G1 a plugin that had entries was still loaded after six concurrent cycles, where plain `java` needed two.

**Cause.** A look reads loaders and classes from weak references, and G1 keeps what is read while it marks. With marking longer than the pause between looks,
that was every cycle. The search for classes, the rechecks of waiting claims and the discovery of loaders that define no class all did so.

**Fix.** From three seconds after the last install, a look waits until G1's marking is over. That covers all three.

**Cost.** Code for a method that is first used during a marking comes after it.

**Test.** `faults/agent/undeployed-plugin-kept-by-looks`, and for the discovery `faults/agent/classless-loader-kept-by-looks`, which fails at e0f0cbc.
