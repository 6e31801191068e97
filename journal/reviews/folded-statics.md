# Review of the folded statics

A model that had not written it read the change that folds what a class file fixes (347c6f7c, e4e5cfb3, 69533784). It then ran one program with ten statics that depend on a setting, and read each method's entry.
The change altered no existing fault case.

| Tried | Result |
| --- | --- |
| A field updater whose name a helper picks from two literals, or that is a property's default | **The entry showed the field's offset, and so the choice.** The reader of initializers took the literals of all operands, through any call. |
| A view of bytes whose order a helper picks | **The entry showed the order,** for the same reason. |
| A handle that is null unless a setting asks for it | The entry shows that the seeder had it, as the manual says. |
| A record's fields, a lambda's captured value, a new string in a builder's chain, an array's elements | They stayed private. |
| An instance with the other setting | It answered as plain `java`. |

By reading alone: a method handle is matched by class and name, so an overload that a setting chose can show. And each located static makes a seeder compile and publish all of its code again.

All of this went to the change's author. Overwritten statics and literals were not tried beyond the change's own cases.
