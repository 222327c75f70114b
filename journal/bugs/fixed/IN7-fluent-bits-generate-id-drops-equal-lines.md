# IN7: The manual's `Generate_ID On` for Fluent Bit drops equal lines

- **State:** fixed
- **Test:** none

Found by independent testing. Twenty equal stack traces became one.

**Cause.** That id is a hash of the document, whose time has milliseconds.

**Fix.** The manual says to leave it off, and gives `Time_Key_Nanos On`. A retried chunk is then known by its certain times.

**Turned down.** Both settings together still drop equal lines whose time a parser took from their text. A node cannot tell such ids from a sender's own, for which "one id, one document" is the promise.

**Cost.** A retried chunk without certain times is stored twice.

Fluent Bit was not run. The script that first showed the bug builds its request by the manual's row, and holds now.
