# KN21: The guards of a folder miss bind mounts

- **State:** fixed
- **Test:** none, since it takes the right to mount

The journal had left it. A `data/` that is a bind mount from the store's own device got no mark, and a directory that two copies share by a mount no owner.

Each guard had its own test of whether a directory lies elsewhere. They now share one, which also asks Linux whether it is the root of a mount. That takes Linux 5.8. The fix was not tried on a real bind mount.
