# N: A plain quote within escaped quotes ends a masked value

- **State:** open
- **Test:** none

Found while XE1 to XE9 were mended. The rewrite of masking caused it. In `password=\"ab"cd\"`, what follows the plain quote is stored, and release 0.4 masked it. No encoder writes that, since it would escape the inner quote too. Also, a stray quote before a name of JSON that is not ASCII masks too much.
