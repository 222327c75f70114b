// Who is signed in, what they may see, and their ways to another tenant and out.

import { useMutation } from "@tanstack/react-query";
import { useState } from "react";
import { AUDIT_TENANT, chooseTenant, searchForRequests, signOut, useMe } from "../api/me";
import { keyRefusal } from "../api/request";
import { Choice } from "../ui/Choice";
import { Dialog } from "../ui/Dialog";
import { Icon } from "../ui/Icon";
import { Notice } from "../ui/Notice";
import { tabTenant } from "../url/tenant";

const titleOf = (tenant: string) => (tenant === AUDIT_TENANT ? "Audit trail" : tenant);

export function Account() {
  const me = useMe();
  const [isOpen, setOpen] = useState(false);
  const leaving = useMutation({ mutationFn: signOut });
  if (!me?.subject) return null;
  const [isPerson, name] = [me.subject.startsWith("user:"), me.subject.replace(/^\w+:/, "")];
  return (
    <>
      <button className="quiet account" title="Your account" onClick={() => setOpen(true)}>
        <Icon name="person" />
        <span className="clip">{name}</span>
        {me.tenants.length > 1 && <b>{titleOf(me.tenant)}</b>}
        {me.services && <b>Some services</b>}
      </button>
      {isOpen && (
        <Dialog title={isPerson ? name : `The key ${name}`} onClose={() => setOpen(false)}>
          <div className="key-form">
            {me.tenants.length > 1 && (
              <Choice
                label="Tenant"
                value={me.tenant}
                options={me.tenants.map((it) => [it, titleOf(it)])}
                onChange={(it) => chooseTenant(it)}
              />
            )}
            {me.tenant === AUDIT_TENANT ? (
              <WhoAskedFor />
            ) : (
              <p className="muted">
                {me.services ? (
                  <>
                    In {me.tenant} you see only <code>{me.services.join(", ") || "no service"}</code>. Counts, traces
                    and suspects leave the other services out.
                  </>
                ) : (
                  `You see every service of ${me.tenant}.`
                )}
              </p>
            )}
            {leaving.error && <p className="bad">{leaving.error.message}</p>}
            {isPerson && <button onClick={() => leaving.mutate()}>Sign out</button>}
          </div>
        </Dialog>
      )}
    </>
  );
}

/** Stands in for a view of a tenant that the server refuses. */
export function RefusedTenant({ why }: { why: string }) {
  return (
    <Notice title={`You cannot read the tenant ${tabTenant.use()}`}>
      <pre>{why}</pre>
      <div className="actions">
        <button onClick={() => keyRefusal.set(why)}>Enter a key</button>
        <button onClick={() => chooseTenant("")}>Open your own tenant</button>
      </div>
    </Notice>
  );
}

function WhoAskedFor() {
  const finding = useMutation({
    mutationFn: searchForRequests,
    onSuccess: (query) => chooseTenant(AUDIT_TENANT, query),
  });
  return (
    <form
      className="key-form"
      onSubmit={(event) => {
        event.preventDefault();
        finding.mutate(String(new FormData(event.currentTarget).get("text")));
      }}
    >
      <p className="muted">The trail keeps no value that was searched for. Given one, it can tell who asked for it.</p>
      <input name="text" aria-label="Value" placeholder="A customer's id or address" autoComplete="off" required />
      {finding.error && <p className="bad">{finding.error.message}</p>}
      <button className="primary">Who asked for it?</button>
    </form>
  );
}
