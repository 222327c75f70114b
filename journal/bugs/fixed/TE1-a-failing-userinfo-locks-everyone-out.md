# TE1: Nobody can sign in if the provider's userinfo fails

- **State:** fixed
- **Test:** `signon.test.ts`, "a token with the address and the groups is enough while userinfo is down"
- **Caused by a fix:** AX3

## How it showed
Independent testing found it. A token with `email` and `groups` but no `email_verified`, which is Entra ID's usual form, had never needed userinfo. Its userinfo is on another host, which a firewall may block.

## Cause
The fix of [AX3](AX3-revoking-a-person-does-nothing.md) asked userinfo for whatever the token leaves unsaid, and failed closed.

## Fix
If the token has both the address and the groups, a failure of userinfo is logged and the token counts. Without an address it still fails, or an outage of userinfo would undo a revocation.

## Cost
While userinfo fails, an address that only it would call unverified is taken as the name.

## Checks
The tester's script showed it before the fix, and holds after it. The test was written with the fix, and was not run without it.
