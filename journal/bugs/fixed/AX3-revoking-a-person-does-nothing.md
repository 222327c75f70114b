# AX3: Revoking a person does nothing if only userinfo has their address

- **State:** fixed
- **Test:** `signon.test.ts`, "a person is revoked by their address or their sub, wherever the provider states those"

## How it showed
Independent testing found it. With `groups` in the ID token and `email` at userinfo, the person was named by their `sub`, so `revoked` on their address matched nobody.

## Cause
Userinfo was asked only for want of groups. An address that the token did not state was taken not to exist.

## Fix
Userinfo is asked unless the token states the groups, the address and whether it is verified. `Claims` merges the two.

That alone would have opened a hole: someone who was revoked by their `sub` would get a new name, and be let in. So a session has both names, and `revoked` matches either.

If userinfo fails, so does the sign-in, unless it answers 401 or 403 and the token has the groups: such a provider tells this client no more. That was too strict: see [TE1](TE1-a-failing-userinfo-locks-everyone-out.md). Since more providers' userinfo is now read, `email_verified` and `updated_at` may be text.

## Cost
One more request to the provider at most sign-ins. A session from before the upgrade has one name until it ends.

## Checks
The test failed before the fix and passes after it, and so does the outside script.
