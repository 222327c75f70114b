# N: A seccomp filter that kills for Landlock makes SQL fail

- **State:** fixed
- **Test:** in `worker`: `serve::confine::tests::a_filter_that_kills_for_landlock_leaves_the_worker_alive`

## How it showed
Under a filter whose action for an unlisted call is to kill, as systemd's `SystemCallFilter` is by default, every statement that needed a worker failed.

## Cause
A worker confines itself with Landlock as it starts. It went on if a call returned an error, but such a filter does not return.

## Fix
Under any filter, the worker first forks a child that makes the same calls. If the filter kills the child, the worker runs unconfined, as on a kernel without Landlock.

## Cost
One more fork as each worker starts, where there is a filter, as in most containers. The kernel may log each killed child.

## Review
A second engineer saw the test's process die of SIGSYS without the fix. Any signal that ended the child lifted the confinement, such as the kernel's for lack of memory. Now only SIGSYS does.
The child runs before the worker has read a statement, so a tenant has no say in it. `docs/guarantees.md` tells of unconfined workers, but the node logs nothing.
