# TR2: `stratum audit --asked-for VALUE --follow` prints everybody's requests

- **State:** fixed
- **Test:** `web/e2e/signon.test.ts`, "`stratum login` serves the other commands…"

Found by independent testing. The trail masks values, so a false line looked just like a true one. Release 0.2 has it too.

**Cause.** The command wrote the tail's request anew, and left out `filters`.

**Fix.** The tail begins with the same request as the search.

The test fails with the program of 46e06746.
