# N: Nobody can sign in if the provider names several audiences

- **State:** fixed
- **Test:** `web/e2e/signon.test.ts`, "a token that was issued to this client may name further audiences", and three new forgeries beside it

Independent testing read it in the code. Release 0.2 has it too.

**Cause.** The library refuses every audience but the client's own, unless it is told otherwise. Zitadel always adds the client's project and that project's other clients, [and has no setting against it](https://github.com/zitadel/zitadel/issues/9200). So every valid person got a 401 there.

**Fix.** Further audiences are accepted if the token's `azp` is this client, as OpenID Connect has it. The client must still be among the audiences. The node fetches the token from the provider itself, with its own secret, PKCE and a nonce, so another audience has no way to hand one in. A list of trusted audiences was turned down: it would be one more setting, and would break whenever the project gained a client.

Zitadel itself was not run. The test has a real provider sign such a token.
