# PR3: Syslog misses or mistakes the program of a message

- **State:** fixed
- **Test:** `inputs::tests::syslog::the_program_and_the_host_are_those_of_the_header`

Found by independent testing. `backup@nightly[71]` and `shop[web.1]` got the service `syslog`. `sshd: pam_unix:` got the host `sshd:`.

**Cause.** The grammar allowed few characters in a name and only digits in an id, needed a host, and let that end in a colon.

**Fix.** A program is any word before `:` or `[id]`. After a priority the host and the time are optional, and a host does not end in one colon. A level is no program, as in `<11>ERROR: down`.

**Cost.** A message without any header that begins with a label, as `<14>Retrying: …`, at first had that for its program, as in rsyslog. That was undone: see [TF2](TF2-a-first-word-becomes-the-service.md).

The test failed before the fix and passes after it. So does the script that first showed the bug.
