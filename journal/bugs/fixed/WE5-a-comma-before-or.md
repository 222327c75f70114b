# WE5: A comma before `or` groups otherwise than in Loki

- **State:** fixed
- **Test:** `tests::a_comma_takes_all_that_follows_it`

Found by independent testing. `env="prod", status="500" or status="503"` also returned another environment's 503.

**Cause.** Loki's manual calls a comma an `and`. Its grammar gives the comma and the space no rank, so all that follows is their right side.

**Fix.** The parser groups so. It also tries both sides of an `and`, as Loki does, which decides whether an error is marked.

**Cost.** Commas that alternate with `or` now nest, and count towards the depth of 20.
