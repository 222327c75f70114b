# An independent test of sign-on, limits to services and node keys

It was written from [sign-on.md](../docs/sign-on.md) and [access.md](../docs/access.md), and ran once on 3363e6c8: two nodes on a folder, and a provider of its own that signs whatever it is told to. **It found nothing.**

| tried | what happened |
|---|---|
| A sign-in that begins on one node and ends on the other | The session holds on both |
| A token with the wrong audience, issuer, nonce or signature, an expired one, an unsigned one; a wrong state, no cookie; groups that are nearly right | No session |
| An address that is unverified, by `false` or by `"false"` | It is not the person's name |
| Four spellings of another site as the place to return to | None is followed |
| A cookie that is altered, or comes from another site; another tenant; `_audit` without `admin`, or with it and a limit | Refused |
| Reading all by one group and editing some by another | A saved search of another service is refused |
| A sign-out while the other node is paused for 12 s; then both nodes killed | No request is let in, from the first after the pause or the restart |
| A person revoked under an address in another case | Refused on both nodes within 3 s |
| Both nodes killed, and the provider gone | Other sessions hold |
| A limited key writes a mixed request, a nameless one, one named by Kubernetes, plain lines, a bulk and a push to Loki's route | Each gets a 403 |
| 38 searches, statements and calls of Jaeger's API, with relations, negations, joins and names that nearly match, before and after the kills | Each answer equals that of a tenant who has only the allowed services |
| `probe/` deleted, and a node restarted | It writes again within 2 s |

Not tried: Flight SQL, MCP and gRPC under a limit, `stratum login`, what a reader can do on the peer port, a bucket that is out of reach, and any of this under load.
