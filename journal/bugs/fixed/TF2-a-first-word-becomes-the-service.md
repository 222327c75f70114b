# TF2: The first word of a syslog message without a header becomes its service

- **State:** fixed
- **Test:** `inputs::tests::syslog::the_program_and_the_host_are_those_of_the_header`
- **Caused by a fix:** PR3

## How it showed
Independent testing found it. Cisco's default form begins with a running number, so 500 messages made 500 services. Under a key that is limited to `syslog`, none was stored.

## Cause
After a bare priority, any word before a colon passed for a program.

## Fix
With no time before it, only a name with a process id is one. A word that ends in a colon is no time. The test's case `<30>shop: up` went with that, and has the service `syslog` again, as in 0.2.

## Cost
None.

## Checks
The tester's script showed it before the fix, and holds after it. The test was written with the fix, and was not run without it.
