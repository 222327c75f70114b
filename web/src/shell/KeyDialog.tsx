import { useQueryClient } from "@tanstack/react-query";
import { apiKey, keyRefusal, signInPath } from "../api/request";
import { Dialog } from "../ui/Dialog";

export function KeyDialog() {
  const [refusal, signIn] = [keyRefusal.use(), signInPath.use()];
  const client = useQueryClient();
  if (refusal === null) return null;
  const save = (form: HTMLFormElement) => {
    apiKey.set(String(new FormData(form).get("key")).trim());
    keyRefusal.set(null);
    // What another key read may be another tenant's.
    void client.resetQueries();
  };
  const goToProvider = () => {
    // A key would outrank the session.
    apiKey.set("");
    location.assign(`${signIn}?${new URLSearchParams({ next: location.pathname + location.search })}`);
  };
  return (
    <Dialog title={signIn ? "Sign in to Stratum" : "This Stratum needs a key"} onClose={() => keyRefusal.set(null)}>
      <form
        className="key-form"
        onSubmit={(event) => {
          event.preventDefault();
          save(event.currentTarget);
        }}
      >
        {signIn && (
          <button type="button" className="primary" onClick={goToProvider}>
            Sign in with your organisation
          </button>
        )}
        <p className="muted">
          {signIn ? "Or enter a key with the read scope." : "Whoever runs it can give you one with the read scope."} It
          is kept in this browser, and never put in a link.
        </p>
        {apiKey.get() && <p className="bad">Your key was refused: {refusal}</p>}
        <input name="key" type="password" aria-label="Key" placeholder="Key" pattern="[ -~]+" required />
        <button className={signIn ? undefined : "primary"}>Continue</button>
      </form>
    </Dialog>
  );
}
