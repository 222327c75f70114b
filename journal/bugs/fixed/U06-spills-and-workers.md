# U06: A statement may fill the disk, and a worker can read its node's secrets

- **State:** fixed
- **Test:** `worker::serve::run::tests::a_statement_cannot_fill_the_disk`, `worker::serve::confine::tests::only_its_own_folder_can_be_reached`; for CSV, that of W11

## How it showed
Read in the code: a statement could spill 100 GiB, whatever the disk had. A child process of the same user does read its parent's `/proc/PID/environ`, where a node has the bucket's credentials. No way to run code in a worker is known.

## Cause
The limit was DataFusion's default. A worker was given no environment, but had all the rights of its user.

## Fix
A statement may spill half of what is free as it starts, and beyond that [gets a 429](N-no-room-to-spill-is-final.md). Statements that start together can still fill the disk between them, and then get a 503.
Before it reads a statement, a worker confines itself with Landlock to its own folder. Where the kernel has no Landlock it runs as before.

## Cost
A statement that needs over half of the free disk is now refused. A worker's backtrace may lack names, since it cannot open its program.
A seccomp filter that kills for a call that it does not list, as systemd's `SystemCallFilter` does by default, must now list the three `landlock_*` calls, or return an error instead.

## Review
A second engineer ran a node under seccomp filters that answer Landlock's calls with `ENOSYS`, as a kernel without it does, and with `EPERM`, as a container's profile may. Workers started and answered under both, and with Landlock too.
Under a filter that *kills* for those calls, the worker dies and its statement gets a 500. That is new, and is now among the costs. Nothing is logged if a worker runs unconfined. The bound on spills was not tried again.
