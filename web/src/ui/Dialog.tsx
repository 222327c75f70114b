import { useEffect, useRef, type ReactNode } from "react";
import { IconButton } from "./Icon";

interface Props {
  title: string;
  /** What it has asked for is under way, and closing it would not stop that. */
  isBusy?: boolean;
  onClose(): void;
  children: ReactNode;
}

export function Dialog({ title, isBusy, onClose, children }: Props) {
  const dialog = useRef<HTMLDialogElement>(null);
  useEffect(() => dialog.current!.showModal(), []);
  return (
    <dialog ref={dialog} aria-label={title} closedby={isBusy ? "none" : undefined} onClose={onClose}>
      <h2>{title}</h2>
      {children}
      <IconButton className="quiet" icon="close" label="Close" disabled={isBusy} onClick={onClose} />
    </dialog>
  );
}
