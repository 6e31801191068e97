# Overload

A node serves its peers first, then the connections that it has, and then new ones. The full design and its measurements follow in this file.
