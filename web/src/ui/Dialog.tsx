import { useEffect, useRef, type ReactNode } from "react";
import { IconButton } from "./Icon";

export function Dialog({ title, onClose, children }: { title: string; onClose(): void; children: ReactNode }) {
  const dialog = useRef<HTMLDialogElement>(null);
  useEffect(() => dialog.current!.showModal(), []);
  return (
    <dialog ref={dialog} aria-label={title} onClose={onClose}>
      <h2>{title}</h2>
      {children}
      <IconButton className="quiet" icon="close" label="Close" onClick={onClose} />
    </dialog>
  );
}
