import { useQueryClient } from "@tanstack/react-query";
import { apiKey, keyRefusal } from "../api/request";
import { Dialog } from "../ui/Dialog";

export function KeyDialog() {
  const refusal = keyRefusal.use();
  const client = useQueryClient();
  if (refusal === null) return null;
  const save = (form: HTMLFormElement) => {
    apiKey.set(String(new FormData(form).get("key")).trim());
    keyRefusal.set(null);
    // What another key read may be another tenant's.
    void client.resetQueries();
  };
  return (
    <Dialog title="This Stratum needs a key" onClose={() => keyRefusal.set(null)}>
      <form
        className="key-form"
        onSubmit={(event) => {
          event.preventDefault();
          save(event.currentTarget);
        }}
      >
        <p className="muted">
          Whoever runs it can give you one with the read scope. It is kept in this browser, and never put in a link.
        </p>
        {apiKey.get() && <p className="bad">Your key was refused: {refusal}</p>}
        <input name="key" type="password" aria-label="Key" placeholder="Key" pattern="[ -~]+" required />
        <button className="primary">Continue</button>
      </form>
    </Dialog>
  );
}
