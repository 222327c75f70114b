# PR3: Syslog misses or mistakes the program of a message

- **State:** fixed
- **Test:** `inputs::tests::syslog::the_program_and_the_host_are_those_of_the_header`

Found by independent testing. `backup@nightly[71]` and `shop[web.1]` got the service `syslog`. `sshd: pam_unix:` got the host `sshd:`.

**Cause.** The grammar allowed few characters in a name and only digits in an id, needed a host, and let that end in a colon.

**Fix.** A program is any word before `:` or `[id]`. After a priority the host and the time are optional, and a host does not end in one colon. A level is no program, as in `<11>ERROR: down`.

**Cost.** A message without any header that begins with a label, as `<14>Retrying: …`, now has that for its program. rsyslog reads it so too.

The test failed before the fix and passes after it. So does the script that first showed the bug.
