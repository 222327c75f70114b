# N: pages that go through old and new nodes repeat and skip rows

- **State:** fixed
- **Test:** `search_reach::pages_do_not_go_on_from_a_release_that_finds_other_rows`

## How it showed
`exception.type:Boom OR name:op1` found 216 spans through a node of 9246220c, and 648 through a new one, which looks in events. Pages that alternated between the two gave 296, of which 28 were repeats, and no error.

## Cause
A cursor says how many rows of one time have been given. That is a place only among the same rows, and the releases match different ones.

## Fix
A cursor names the version of the language that last changed its search, unless that is 0. A new node answers another version with a 410, and an old node cannot parse it.

| option | |
|---|---|
| Mark every cursor | Would end the pages of `service:shop` and of a plain word too, which both releases read alike |
| A digest of the compiled search | The old release cannot compute one, so this comes to the same |
| **Mark all but plain tests of the main columns** | **Chosen.** It also refuses some that would have been right, such as an attribute that is never a list. Only the rows could tell |

A tail that is not behind counts no rows, and goes on.
