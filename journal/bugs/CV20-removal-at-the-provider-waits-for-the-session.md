# CV20: Someone who is removed at the provider keeps their session

- **State:** no bug. It is usual for OpenID Connect, docs/sign-on.md states it, and `revoked` ends a person's sessions within 2 s
- **Test:** `web/e2e/signon.test.ts`, "someone who is removed at the provider keeps their session, and cannot sign in again"

## How it showed
Independent testing read it in the manual. The provider is asked only at sign-in, so rights last for `--session-lifetime`, 12 hours, unless the person is also listed as `revoked`.

## What is left to try
Ask the provider again with a refresh token. That token would have to be kept, encrypted, where every node can rotate it, since many providers end a grant whose old token is used twice. It needs the scope `offline_access`, which existing clients are not registered for. Asking userinfo with the access token is no substitute: that expires within minutes, and its refusal then says nothing of the person. Nothing was built.
