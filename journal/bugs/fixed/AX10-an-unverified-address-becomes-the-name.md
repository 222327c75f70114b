# AX10: An address that userinfo calls unverified becomes the name

- **State:** fixed
- **Test:** `signon.test.ts`, "an address that userinfo calls unverified is not the name"

## How it showed
Independent testing found it. The token had an address with no `email_verified`, and userinfo had `false`.

## Cause
Userinfo's verdict was read only with userinfo's own address.

## Fix
`Claims::add` takes a `false` from either. See [AX3](AX3-revoking-a-person-does-nothing.md).

## Cost
None.

## Checks
The test failed before the fix and passes after it, and so does the outside script.
