import { useState } from "react";
import { IconButton, type IconName } from "./Icon";

interface Props {
  label: string;
  text: () => string;
  icon?: IconName;
  className?: string;
  disabled?: boolean;
}

export function CopyButton({ text, icon = "copy", className = "quiet small", ...rest }: Props) {
  const [isDone, setDone] = useState(false);
  const onClick = async () => {
    await copy(text());
    setDone(true);
    setTimeout(() => setDone(false), 1500);
  };
  return <IconButton icon={isDone ? "check" : icon} className={className} onClick={onClick} {...rest} />;
}

async function copy(text: string) {
  if (isSecureContext) return navigator.clipboard.writeText(text);
  // Over plain HTTP, which is usual inside a company, only the older way is allowed.
  const fill = (event: ClipboardEvent) => {
    event.clipboardData?.setData("text/plain", text);
    event.preventDefault();
  };
  document.addEventListener("copy", fill, { once: true });
  document.execCommand("copy");
}
