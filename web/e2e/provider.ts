// A real OpenID provider, whose ID tokens a test can tamper with on their way out.

import { generateKeyPairSync, sign, type KeyObject } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import Provider from "oidc-provider";

export const CLIENT = { client_id: "stratum", client_secret: "known to the provider and the nodes" };

export const newSigningKey = () => generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey;
export const encoded = (json: object) => Buffer.from(JSON.stringify(json)).toString("base64url");

export class IdentityProvider {
  private readonly server = createServer();
  private readonly key = newSigningKey();
  /** Another site than the nodes' 127.0.0.1, so that the browser's rules for cookies apply. */
  issuer = "";
  tamper = (token: string) => token;
  /** More claims for its userinfo endpoint. */
  userinfo = {};
  isUserinfoDown = false;
  /** What it publishes in place of its own signing key. */
  publishedKey?: KeyObject;

  async listen() {
    await once(this.server.listen(0, "127.0.0.1"), "listening");
    this.issuer = `http://localhost:${(this.server.address() as AddressInfo).port}`;
  }

  close = () => void this.server.close();

  /** Anyone signs in by their name alone. */
  serve(sites: string[], groupsOf: Record<string, string[]>) {
    const provider = new Provider(this.issuer, {
      clients: [{ ...CLIENT, redirect_uris: sites.map((site) => `${site}/auth/callback`) }],
      jwks: { keys: [this.key.export({ format: "jwk" })] },
      claims: { email: ["email", "email_verified"], groups: ["groups"] },
      findAccount: (_, sub) => ({
        accountId: sub,
        claims: () => ({ sub, email: `${sub}@example.com`, groups: groupsOf[sub], ...this.userinfo }),
      }),
      pkce: { required: () => true },
      // Its own pages load a font from the internet.
      features: { devInteractions: { enabled: false } },
      ttl: { AccessToken: 3600, Grant: 3600, IdToken: 3600, Interaction: 3600, Session: 3600 },
    });
    provider.use(async (context, next) => {
      if (context.path === "/me" && this.isUserinfoDown) {
        context.status = 503;
      } else if (!context.path.startsWith("/interaction/")) {
        await next();
        const tokens = context.body as { id_token?: string } | undefined;
        if (tokens?.id_token) tokens.id_token = this.tamper(tokens.id_token);
        if (context.path === "/jwks" && this.publishedKey) {
          const [own] = (context.body as { keys: object[] }).keys;
          context.body = { keys: [{ ...own, n: this.publishedKey.export({ format: "jwk" }).n }] };
        }
      } else if (typeof context.query.name !== "string") {
        context.body = '<form><input name="name" aria-label="Name"></form>';
      } else {
        const login = { accountId: context.query.name };
        const grant = new provider.Grant({ ...login, clientId: CLIENT.client_id });
        grant.addOIDCScope("openid email groups");
        const consent = { grantId: await grant.save() };
        context.redirect(await provider.interactionResult(context.req, context.res, { login, consent }));
      }
    });
    this.server.removeAllListeners("request").on("request", provider.callback());
  }

  /** The token with other claims, signed anew. */
  rewrite(token: string, changes: object, key: KeyObject = this.key) {
    const [header, claims] = token.split(".");
    const signed = `${header}.${encoded({ ...JSON.parse(Buffer.from(claims!, "base64url").toString()), ...changes })}`;
    return `${signed}.${sign("sha256", Buffer.from(signed), key).toString("base64url")}`;
  }
}
